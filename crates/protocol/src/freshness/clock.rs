//! Refusal of wrong clocks. No check of a block rests on a clock.
//!
//! Players and seeders are judged by the origins' stamps, in [`OriginTimes`], and origins by their
//! systems' time service or, if they have none, by their neighbours' clocks, in [`Poll`]. Both measure over a round trip and believe only what holds
//! however its delays fell. So a slow link, a lying forwarder or an overloaded machine can leave a wrong
//! clock unnoticed for a while, but never makes a right one look wrong.
//!
//! A wrong clock that is served harms nothing, and a right one that is refused strands a player. So
//! where the evidence leaves two times open, a clock that fits either is served.

mod departed;
mod poll;
mod tally;
mod vote;

use patchswarm_trust::{KeyRelease, OriginTimes, Stamp, TimeBounds};

use self::poll::Poll;
use crate::context::Context;
use crate::{Event, Role, Time};

/// A smaller jump of the wall clock is only the delay between reading the two clocks.
const STEP_MIN_MS: i64 = 50;

/// No link outlasts a freeze this long, so no seal that waited one out can show us to be so far ahead.
const THAW_MAX_MS: i64 = 30_000;

/// What an origin's stamp says of the time.
pub(crate) struct StatedTime {
    pub(super) span: (u64, u64),
    pub(super) is_synchronised: bool,
}

pub(crate) struct Clock {
    origins: OriginTimes,
    pub(crate) poll: Poll,
    refused: bool,
    /// The wall clock less the monotonic one, when last looked at.
    offset: i64,
    /// The offset that was last shown to be wrong.
    wrong_offset: Option<i64>,
    /// The stamps in hand say that our clock is wrong.
    is_accused: bool,
    /// Until then we are not refused for being ahead.
    spared_until: Time,
    first_stamp_at: Option<Time>,
    /// When we should next ask for a stamp, if the last has left us unsure.
    ask_at: Time,
    /// Our clock has been stepped, or is about to be refused, so we need a stamp at once.
    must_ask: bool,
    /// An origin's time has gone back, so it should hear ours at once.
    pub(crate) must_tell: bool,
    /// Whether to answer a refusal by correcting our clock, and what we add to it for that.
    pub(crate) may_correct: bool,
    pub(crate) correction_ms: i64,
}

impl Clock {
    pub(crate) fn new(cx: &Context) -> Self {
        Self {
            origins: OriginTimes::new(cx.manifest.terms()),
            poll: Poll::default(),
            refused: false,
            offset: own_offset(cx),
            wrong_offset: None,
            is_accused: false,
            spared_until: cx.now,
            first_stamp_at: None,
            ask_at: cx.now,
            must_ask: false,
            must_tell: false,
            may_correct: false,
            correction_ms: 0,
        }
    }

    /// Never at an origin, which goes on serving whatever its clock says.
    pub(crate) fn is_refused(&self) -> bool {
        self.refused
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.origins.count().0 > 0
    }

    /// Whether the origins that we hear leave the verdict open, or refuse us on one origin's word
    /// alone, while there is another to ask.
    pub(crate) fn wants_second_opinion(&self, cx: &Context) -> bool {
        let (heard, firm) = self.origins.count();
        (1..cx.manifest.terms().origins.len()).contains(&heard)
            && (firm <= usize::from(self.refused) || self.origins.conflict())
    }

    /// Whether some origin's clock is in question, so that every origin should be heard.
    pub(crate) fn origins_disagree(&self) -> bool {
        let (heard, firm) = self.origins.count();
        firm < heard || self.origins.conflict()
    }

    /// Whether to ask for a stamp before the next key. A doubt mostly passes in a moment, and so does
    /// the queue that held a stamp up, but until we ask again the wide answer acquits us.
    pub(crate) fn wants_stamp(&mut self, cx: &Context) -> bool {
        let is_unsure = self.origins.is_unsure(Some(self.offset).filter(|_| !self.refused));
        let is_due = std::mem::take(&mut self.must_ask) || (is_unsure && cx.now >= self.ask_at);
        if is_due {
            self.ask_at = cx.now + cx.interval / 4;
        }
        is_due
    }

    /// The origin signed at some time between `asked_at` and now. Says whether it has only just
    /// lost time. It may not know yet, and its stamp would then refuse a child that is new.
    pub(super) fn stamped(&mut self, cx: &mut Context, stamp: &Stamp, asked_at: Time) -> bool {
        self.notice_step(cx);
        self.ask_at = self.ask_at.max(asked_at + cx.interval / 4);
        // An origin that thaws answers the seals that waited, and may begin to doubt, before it has
        // read the latest votes. It knows better by our next seal, which may be `T/4` off.
        let doubts = stamp.latest_ms.saturating_sub(stamp.earliest_ms) > skew_ms(cx) as u64;
        let (asked, now) = (asked_at.millis(), cx.now.millis());
        let stated = TimeBounds::new([stamp.earliest_ms, stamp.latest_ms], asked, now);
        let may_have_thawed =
            cx.now - asked_at > cx.interval / 2 && stated.error(self.offset) < THAW_MAX_MS;
        // Only a newcomer needs that, and for no longer than 5e allows. Others know the earlier time.
        let newcomer_until = *self.first_stamp_at.get_or_insert(cx.now) + cx.interval;
        if (doubts || may_have_thawed) && !self.is_accused && !self.origins.has_shared_a_time() {
            self.spared_until = newcomer_until.min(cx.now + cx.interval * 3 / 8);
        }
        let went_back = self.origins.stamped(stamp, asked, now, self.offset);
        self.must_tell |= went_back;
        went_back && !self.refused && stated.error(self.offset) > skew_ms(cx)
    }

    pub(crate) fn disclosed(&mut self, cx: &Context, key: &KeyRelease) {
        self.must_ask |= self.origins.disclosed(key, cx.now.millis());
    }

    /// What an origin states in a stamp. A step must show in the very first one after it.
    pub(crate) fn stated_time(&mut self, cx: &Context) -> StatedTime {
        self.notice_origins_step(cx);
        self.poll.stated_time(cx)
    }

    /// Says whether the verdict changed.
    pub(crate) fn judge(&mut self, cx: &mut Context) -> bool {
        if cx.role == Role::Origin {
            self.notice_origins_step(cx);
            return self.poll.judge(cx);
        }
        self.notice_step(cx);
        if self.origins.all_slide_back()
            && (self.origins.any_is_synchronised() || self.poll.is_alone(cx))
        {
            self.origins.forget_earlier_times();
        }
        let error_ms = self.origins.error(cx.now.millis(), self.offset);
        let was_accused = std::mem::replace(&mut self.is_accused, error_ms.abs() > skew_ms(cx));
        if self.is_accused {
            self.wrong_offset = Some(self.offset);
        }
        let is_spared = !self.refused && error_ms > 0 && cx.now < self.spared_until;
        self.must_ask |= is_spared && self.is_accused && !was_accused;
        let refused = match self.is_accused {
            true => !is_spared && !self.knows_better(cx) && !self.is_borne_out(cx),
            false => self.stays_refused(cx),
        };
        let changed = std::mem::replace(&mut self.refused, refused) != refused;
        if changed {
            cx.report(if refused { Event::Refused { error_ms } } else { Event::Admitted });
        }
        if refused
            && self.may_correct
            && let Some(offset) = self.origins.true_offset(cx.now.millis())
        {
            self.correct(cx, offset - self.offset);
            (self.offset, self.refused) = (offset, false);
            cx.report(Event::Corrected { by_ms: self.correction_ms });
            cx.report(Event::Admitted);
            return true;
        }
        changed
    }

    /// A time service keeps our clock, and none keeps our origins'. But if one of them once agreed
    /// with us, we may have been frozen since, and that service takes minutes to notice.
    /// If nobody at all tells our time, we may have been frozen before we started.
    fn knows_better(&self, cx: &Context) -> bool {
        self.poll.is_synchronised
            && !self.poll.is_alone(cx)
            && !self.origins.any_is_synchronised()
            && !self.origins.has_shared_a_time()
    }

    /// Liars can make a right origin doubt itself and a wrong one sure. So the word of one that
    /// doubts stands against any other's, if the seeders say the same. Where there are none, it is
    /// enough that this is its own time, unless two origins once agreed on another.
    fn is_borne_out(&self, cx: &Context) -> bool {
        let is_open =
            || self.poll.only_an_origin_agrees(cx) && self.origins.fits_agreed_time(self.offset);
        self.origins.fits_a_doubted_span(cx.now.millis(), self.offset)
            && (self.poll.seeders_agree(cx) || is_open())
    }

    /// Losing the way to an origin mends no clock. But the origin that refused us may have been
    /// wrong, so one neighbour that could be right with us is enough to let the refusal lapse.
    /// With none, it takes a step of our clock.
    fn stays_refused(&self, cx: &Context) -> bool {
        let is_as_it_was =
            self.wrong_offset.is_some_and(|it| (it - self.offset).abs() <= STEP_MIN_MS);
        self.refused && !self.is_checked() && self.poll.all_contradict(cx).unwrap_or(is_as_it_was)
    }

    fn correct(&mut self, cx: &mut Context, by_ms: i64) {
        self.correction_ms += by_ms;
        cx.wall_ms = cx.wall_ms.saturating_add_signed(by_ms);
    }

    fn notice_origins_step(&mut self, cx: &Context) {
        let before = std::mem::replace(&mut self.offset, own_offset(cx));
        if (self.offset - before).abs() > STEP_MIN_MS {
            self.poll.stepped(cx, before);
        }
    }

    fn notice_step(&mut self, cx: &mut Context) {
        if (own_offset(cx) - self.offset).abs() > STEP_MIN_MS {
            // The system's clock has probably been put right.
            self.correct(cx, -self.correction_ms);
            (self.must_ask, self.poll.is_synchronised) = (true, false);
            self.origins.slipped(cx.now.millis(), self.refused);
        }
        self.offset = own_offset(cx);
    }
}

/// Our wall clock, less our monotonic one.
fn own_offset(cx: &Context) -> i64 {
    cx.wall_ms.min(1 << 56) as i64 - cx.now.millis()
}

fn skew_ms(cx: &Context) -> i64 {
    cx.manifest.terms().max_skew.as_millis() as i64
}
