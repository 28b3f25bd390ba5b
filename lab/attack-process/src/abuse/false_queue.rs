//! A peer judges the queue on its downlink by the times that senders write in their notes, and
//! slows them all while that queue is long. Strangers can write any time.

use std::time::{Duration, Instant};

use anyhow::Result;
use patchswarm_net::wire::{Note, Part};
use patchswarm_net::{Address, Event, Lane};
use patchswarm_protocol::wire::Contact;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Link, Tools, piece};

/// As many as a victim lets one key have without a ticket.
const CALLS: usize = 4;

const QUEUE: Duration = Duration::from_millis(350);

/// The queue grows by this much with each note. A victim would take a leap for a change of route.
const GROWTH: Duration = Duration::from_millis(35);

/// Often enough to be heard in each of the victim's reports.
const PAUSE: Duration = Duration::from_millis(15);

/// Enough to outweigh the small messages of honest links, and to last as long as the connection.
const CHUNK_LEN: usize = 64;

/// Our times run this far ahead of the transport's own, so that they set the victim's base.
const LEAD: Duration = Duration::from_secs(10);

impl Tools {
    /// Goes on for as long as the attacker's own `link` to the victim does.
    pub(super) async fn show_false_queue(
        &self,
        link: &Link,
        victim: Contact,
        secret: [u8; 32],
    ) -> Result<()> {
        let epoch = Instant::now();
        let (stranger, mut events) = self.stranger(secret).await?;
        let address = Address { direct: victim.address.direct, home: None };
        (0..CALLS).for_each(|_| stranger.dial(victim.peer.0, address));
        let mut liars = JoinSet::new();
        while let Some(event) = events.recv().await
            && link.is_open()
        {
            match event {
                Event::Linked { link, .. } => {
                    self.deeds.add("tease: connection that shows a false queue", 1);
                    let frame_len = self.frame_max[Lane::Bulk as usize];
                    liars.spawn(lie(
                        Link { network: stranger.clone(), number: link },
                        epoch,
                        frame_len,
                    ));
                }
                Event::DialFailed { .. } | Event::Closed { .. } => {
                    sleep(PAUSE * 10).await;
                    stranger.dial(victim.peer.0, address);
                }
                _ => {}
            }
        }
        stranger.shutdown().await;
        Ok(())
    }
}

async fn lie(link: Link, epoch: Instant, frame_len: usize) -> Result<()> {
    let mut lead = LEAD;
    for offset in (0..frame_len - CHUNK_LEN).step_by(CHUNK_LEN) {
        let sent = (epoch.elapsed() + lead).as_micros() as u32;
        let note = Part::Note(Note { sent, ..Note::default() }).to_vec();
        link.send(&[note, piece(Lane::Bulk, frame_len, offset, CHUNK_LEN)].concat())?;
        lead = (lead - GROWTH).max(LEAD - QUEUE);
        sleep(PAUSE).await;
    }
    Ok(())
}
