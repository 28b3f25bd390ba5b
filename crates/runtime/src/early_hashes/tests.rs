use super::*;

const PARTS: usize = 1000;
const PART_LEN: u64 = 40_000_000;
const SIZE: u64 = PARTS as u64 * PART_LEN;
const STEP: Duration = Duration::from_millis(20);

/// What came of a download of 40 GB.
struct Outcome {
    hashes: EarlyHashes,
    end: Duration,
    /// When each part's last read began.
    read_at: Vec<Duration>,
    reads: usize,
}

/// Both rates are in bytes a second, by the second of the download.
fn download(
    line: impl Fn(u64) -> f64,
    disk: impl Fn(u64) -> f64,
    mut hashes: EarlyHashes,
) -> Outcome {
    let (mut now, mut here, mut reads) = (Duration::ZERO, 0, 0);
    let (mut read_at, mut read_ends) = (vec![Duration::ZERO; PARTS], None);
    while here < SIZE {
        now += STEP;
        here = SIZE.min(here + (line(now.as_secs()) * STEP.as_secs_f64()) as u64);
        (here / PART_LEN).checked_sub(1).inspect(|&part| hashes.finish(part as usize, now));
        let is_tick = now.subsec_millis() == 0;
        if is_tick {
            hashes.note_progress(now, SIZE - here);
        }
        let has_ended = read_ends.take_if(|at| *at <= now).is_some();
        if has_ended {
            hashes.end_read(now, true);
        }
        if (is_tick || has_ended)
            && let Some(part) = hashes.begin_read(now)
        {
            (read_at[part], reads) = (now, reads + 1);
            read_ends = Some(now + Duration::from_secs_f64(PART_LEN as f64 / disk(now.as_secs())));
        }
    }
    Outcome { hashes, end: now, read_at, reads }
}

fn parts() -> EarlyHashes {
    EarlyHashes::new([PART_LEN; PARTS])
}

#[test]
fn a_steady_download_leaves_the_save_its_last_parts_and_is_read_about_once() {
    let Outcome { mut hashes, end, reads, .. } = download(|_| 4e7, |_| 5e8, parts());
    assert_eq!(hashes.time_after_the_end(end).as_secs(), 20, "for what is open at the end");
    assert!(hashes.take_standing(end).len() >= PARTS - 3);
    assert!(reads < PARTS * 6 / 5, "{reads}");
    assert!(hashes.take_standing(end).is_empty(), "a second save reads everything");
}

#[test]
fn no_hash_stands_that_is_much_older_than_one_pass() {
    for stall_s in [0, 5, 20, 60, 600] {
        for stall_at in [900, 950, 995] {
            let line = |at| if (stall_at..stall_at + stall_s).contains(&at) { 0.0 } else { 4e7 };
            let Outcome { mut hashes, end, read_at, .. } = download(line, |_| 5e8, parts());
            let standing = hashes.take_standing(end);
            let saved_at = end.as_secs_f64() + (PARTS - standing.len()) as f64 * 0.08;
            let oldest = standing.iter().map(|&part| read_at[part]).min().unwrap_or(end);
            assert!(saved_at - oldest.as_secs_f64() <= 104.1, "{stall_s} s at {stall_at}");
        }
    }
}

#[test]
fn hashes_lapse_while_the_save_is_held_up() {
    let Outcome { mut hashes, end, .. } = download(|_| 4e7, |_| 5e8, parts());
    assert!(hashes.take_standing(end + Duration::from_secs(60)).is_empty());
}

#[test]
fn a_download_that_never_quite_ends_is_not_read_for_ever() {
    let Outcome { mut hashes, end: mut now, .. } = download(|_| 4e7, |_| 5e8, parts());
    let mut reads = 0;
    for _ in 0..20 * PARTS {
        hashes.note_progress(now, 0);
        reads += usize::from(hashes.begin_read(now).is_some());
        now += Duration::from_millis(80);
        hashes.end_read(now, true);
    }
    assert!((PARTS..PARTS * 21 / 10).contains(&reads), "{reads}");
}

#[test]
fn a_disk_that_slows_down_is_given_more_time() {
    let mut hashes = parts();
    hashes.only_time_the_disk();
    assert_eq!(hashes.time_after_the_end(Duration::ZERO).as_secs(), 40);
    let Outcome { mut hashes, end, reads, .. } =
        download(|_| 4e7, |at| if at < 500 { 1e9 } else { 1e8 }, hashes);
    assert_eq!(hashes.time_after_the_end(end).as_secs_f64().round(), 400.0);
    assert!(reads < PARTS / 6 && hashes.take_standing(end).is_empty(), "{reads}");
}

#[test]
fn a_write_voids_the_hash_that_is_being_taken() {
    let spoilers: [fn(&mut EarlyHashes); 3] = [|_| (), |it| it.unfinish(0), EarlyHashes::forget];
    let standing = spoilers.map(|spoil| {
        let (mut hashes, now) = (parts(), Duration::ZERO);
        hashes.finish(0, now);
        hashes.note_progress(now, SIZE);
        assert_eq!(hashes.begin_read(now), Some(0));
        spoil(&mut hashes);
        hashes.finish(0, now);
        hashes.end_read(now + STEP, true);
        hashes.take_standing(now + STEP).len()
    });
    assert_eq!(standing, [1, 0, 0]);
}
