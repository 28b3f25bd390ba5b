//! Surveys are for display only, so they must cost little and give an attacker nothing.

use patchswarm_protocol::wire::{Failure, Message};
use patchswarm_protocol::{Fault, Input, Role};
use patchswarm_trust::{Answer, Standing, Survey};

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, identity};
use crate::{ATTACKER, HONEST, keyed_player};

impl Rig {
    fn survey(&self, at_ms: u64, one_in: u32) -> Survey {
        Survey::issue(&self.launch.manifest, &identity(ORIGIN), 0, at_ms, one_in)
    }

    fn answer_as(&self, name: Name, survey: &Survey) -> Box<Answer> {
        let ticket = self.launch.ticket(name);
        Box::new(survey.answer(&self.launch.manifest, &identity(name), ticket, Standing::default()))
    }

    fn surveys_to(&mut self, name: Name) -> Vec<Survey> {
        self.take(name, |message| match message {
            Message::Survey(survey) => Some(survey.clone()),
            _ => None,
        })
    }

    fn answers_to(&mut self, name: Name) -> usize {
        self.take(name, |message| matches!(message, Message::Answer(_)).then_some(())).len()
    }
}

#[test]
fn a_peer_answers_once_a_round_and_only_if_picked() {
    let mut rig = keyed_player(1);
    rig.say(ORIGIN, Message::Survey(rig.survey(1, u32::MAX)));
    assert_eq!(rig.answers_to(ORIGIN), 0);

    rig.wait(INTERVAL * 2);
    for at_ms in [100, 100, 101, 102] {
        rig.say(ORIGIN, Message::Survey(rig.survey(at_ms, 1)));
    }
    assert_eq!(rig.answers_to(ORIGIN), 1);

    rig.wait(INTERVAL * 2);
    rig.say(ORIGIN, Message::Survey(rig.survey(99, 1)));
    assert_eq!(rig.answers_to(ORIGIN), 0, "an old survey was answered");
}

#[test]
fn a_neighbour_that_brings_no_stamps_gets_no_answers() {
    let mut rig = keyed_player(1);
    rig.link(ATTACKER);
    rig.say(ATTACKER, Message::Survey(rig.survey(1, 1)));
    rig.say(ORIGIN, Message::Survey(rig.survey(1, 1)));
    assert_eq!((rig.answers_to(ATTACKER), rig.answers_to(ORIGIN)), (0, 1));
}

#[test]
fn a_player_forwards_few_answers_and_no_false_one() {
    let mut rig = keyed_player(1);
    let survey = rig.survey(1, 1);
    rig.say(ORIGIN, Message::Survey(survey.clone()));
    rig.answers_to(ORIGIN);

    rig.link(ATTACKER);
    let mut altered = rig.answer_as(HONEST, &survey);
    altered.standing.refused = true;
    rig.say(ATTACKER, Message::Answer(altered));
    assert_eq!((rig.fault_of(ATTACKER), rig.answers_to(ORIGIN)), (Some(Fault::Forgery), 0));

    rig.link(HONEST);
    (100..200).for_each(|name| rig.say(HONEST, Message::Answer(rig.answer_as(name, &survey))));
    assert_eq!((rig.fault_of(HONEST), rig.answers_to(ORIGIN)), (None, 15));
}

#[test]
fn an_origin_asks_only_when_told_and_counts_each_ticket_once() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(ORIGIN);
    rig.wait(INTERVAL * 5);
    assert!(rig.surveys_to(ORIGIN).is_empty());

    rig.give(Input::StartSurveys);
    rig.wait(INTERVAL * 7 / 2);
    let survey = rig.surveys_to(ORIGIN).pop().unwrap();
    for name in [100, 101, 100, 102, 101] {
        rig.say(ORIGIN, Message::Answer(rig.answer_as(name, &survey)));
    }
    rig.wait(INTERVAL);
    assert_eq!(rig.node.census().map(|census| census.answers.len()), Some(3));
}

#[test]
fn an_origin_that_starts_at_the_height_of_a_launch_does_not_ask_everyone() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.give(Input::StartSurveys);
    rig.link(ORIGIN);
    rig.wait(INTERVAL * 2);
    rig.say(ORIGIN, Message::Survey(rig.survey(1, 600)));
    rig.wait(INTERVAL / 2);
    assert_eq!(Vec::from_iter(rig.surveys_to(ORIGIN).iter().map(|survey| survey.one_in)), [300]);
}

/// Whether an origin's surveys stay in order when its clock is set back, and then this happens.
fn are_in_order_after(then: impl Fn(&mut Rig, &Survey)) -> bool {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    let survey = |rig: &mut Rig| {
        rig.give(Input::StartSurveys);
        rig.wait(INTERVAL * 4);
        rig.surveys_to(ORIGIN).pop().unwrap()
    };
    rig.link(ORIGIN);
    let first = survey(&mut rig);
    rig.now.wall_ms -= 30_000;
    then(&mut rig, &first);
    survey(&mut rig).at_ms > first.at_ms
}

#[test]
fn surveys_stay_in_order_when_their_origins_clock_is_set_back() {
    assert!(are_in_order_after(|_, _| {}));
}

#[test]
fn surveys_stay_in_order_across_a_restart_with_an_earlier_clock() {
    let is_in_order = are_in_order_after(|rig, first| {
        rig.restart();
        rig.link(ORIGIN);
        rig.give(Input::StartSurveys);
        rig.wait(INTERVAL * 7 / 2);
        assert!(rig.surveys_to(ORIGIN).pop().unwrap().at_ms < first.at_ms);
        rig.say(ORIGIN, Message::Survey(first.clone()));
        rig.wait(INTERVAL * 5 / 4);
        assert_eq!(rig.node.census(), None, "a survey that peers ignored was counted");
    });
    assert!(is_in_order, "a restarted origin's surveys look like replays");
}

#[test]
fn a_peer_that_is_sent_an_earlier_survey_shows_the_later_one() {
    let mut rig = keyed_player(1);
    let later = rig.survey(100, 1);
    rig.say(ORIGIN, Message::Survey(later.clone()));
    rig.say(ORIGIN, Message::Survey(rig.survey(99, 1)));
    assert_eq!(rig.surveys_to(ORIGIN), [later]);
}

#[test]
fn a_later_survey_from_below_goes_up_once_a_round_and_a_false_one_never() {
    let mut rig = keyed_player(1);
    rig.say(ORIGIN, Message::Survey(rig.survey(1, 1)));
    assert!(rig.link(ATTACKER) && rig.link(HONEST));
    rig.say(ATTACKER, Message::Survey(Survey { at_ms: 500, ..rig.survey(100, 1) }));
    (100..103).for_each(|at_ms| rig.say(HONEST, Message::Survey(rig.survey(at_ms, 1))));
    assert_eq!(rig.surveys_to(ORIGIN), [rig.survey(100, 1)]);
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Forgery));
}

/// Has `caller` say that `name` has failed, with the ticket of `holder`.
fn fail(rig: &mut Rig, [caller, name, holder]: [Name; 3], code: u8) {
    let failure = Failure { peer: identity(name).id(), ticket: rig.launch.ticket(holder), code };
    if rig.link_to(caller).is_none() {
        rig.connect(caller, false);
    }
    rig.say(caller, Message::Failed(Box::new(failure)));
}

#[test]
fn an_origin_counts_one_failure_for_each_ticket_until_it_tries_again_and_tells_the_others() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    let failures = |rig: &Rig| Vec::from_iter(rig.node.surroundings().unwrap().failures);
    rig.give(Input::StartSurveys);
    rig.link(ORIGIN);
    for (name, code) in [(100, 6), (100, 8), (101, 8)] {
        fail(&mut rig, [name; 3], code);
        assert_eq!((rig.link_to(name), rig.fault_of(name)), (None, None));
    }
    fail(&mut rig, [ORIGIN, 102, 102], 1);
    assert_eq!(failures(&rig), [(1, 1), (8, 2)]);
    assert_eq!(rig.take(ORIGIN, |it| matches!(it, Message::Failed(_)).then_some(())).len(), 3);

    rig.link(100);
    assert_eq!(failures(&rig), [(1, 1), (8, 1)]);
}

#[test]
fn nobody_reports_a_failure_for_another_or_without_a_ticket() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.give(Input::StartSurveys);
    fail(&mut rig, [100, HONEST, HONEST], 8);
    fail(&mut rig, [101, 101, HONEST], 8);
    rig.link(ATTACKER);
    fail(&mut rig, [ATTACKER, HONEST, HONEST], 8);
    assert!(rig.node.surroundings().unwrap().failures.is_empty());
    assert_eq!([100, 101].map(|name| rig.link_to(name)), [None; 2]);
}

#[test]
fn an_origin_that_has_gone_is_not_among_the_surroundings() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.give(Input::StartSurveys);
    rig.link(ORIGIN);
    assert_eq!(rig.node.surroundings().unwrap().origins, [0].into());
    rig.hang_up(ORIGIN);
    assert!(rig.node.surroundings().unwrap().origins.is_empty());
}
