use std::fs;

use patchswarm_trust::PeerId;
use tempfile::TempDir;

use super::*;

struct Share(TempDir);

impl Share {
    fn begun() -> Self {
        let share = Self(tempfile::tempdir().unwrap());
        fs::create_dir(share.path("")).unwrap();
        let rules = format!(r#"{{"version":2,"salts":["{}"]}}"#, "07".repeat(32));
        fs::write(share.path(RULES), rules).unwrap();
        share
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join("records").join(name)
    }

    /// One that has had its first turn at each duty.
    fn server(&self, disk: &str) -> Records {
        let (address, copy) = (Address::Folder(self.path("")), self.0.path().join(disk));
        let records = Records::new(&address, &S3Settings::default(), copy).unwrap();
        turn(&records);
        records
    }
}

fn turn(records: &Records) {
    drop((records.read_rules(), records.write_back()));
    records.copy.save().unwrap();
}

fn ban(records: &Records, account: &str) {
    let ban = |rules: &mut Rules| {
        let order = rules.next_order(0);
        rules.ban(&rules.id_of(account), order);
    };
    records.change_rules(ban).unwrap();
    records.copy.save().unwrap();
}

/// `None` if the server is not sure.
fn bans_ann(records: &Records) -> Option<bool> {
    records.fresh_rules().map(|it| it.is_banned(&it.id_of("ann")))
}

#[test]
fn racing_servers_give_an_account_no_more_than_its_machines() {
    let share = Share::begun();
    let servers = ["a", "b"].map(|it| share.server(it));
    let id = servers[0].rules().unwrap().id_of("ann");
    assert_eq!(servers[1].rules().unwrap().id_of("ann"), id);
    let ask = |machine: u8, now_ms| {
        let server = &servers[usize::from(machine % 2)];
        server.admit((&id, "ann"), (PeerId([machine; 32]), now_ms + 100), 3, now_ms).unwrap()
    };
    let answers = std::thread::scope(|scope| {
        Vec::from_iter((0..8).map(|it| scope.spawn(move || ask(it, 0))))
            .into_iter()
            .map(|it| it.join().unwrap())
            .collect::<Vec<_>>()
    });
    let (inside, outside): (Vec<u8>, Vec<u8>) =
        (0..8).partition(|&it| answers[usize::from(it)] == Admission::Given);
    assert_eq!(inside.len(), 3);
    assert_eq!(
        [ask(inside[0], 50), ask(outside[0], 50)],
        [Admission::Given, Admission::FullUntil(100)]
    );
    assert_eq!(
        [0, 1, 2].map(|it| ask(outside[it], 100)),
        [Admission::Given, Admission::Given, Admission::FullUntil(150)]
    );
}

#[test]
fn a_repeated_unban_frees_no_machine_that_has_come_since() {
    let share = Share::begun();
    let (records, id) = (share.server("a"), AccountId(vec![1]));
    let freed = [2, 2, 1, 3].map(|order| {
        records.admit((&id, "ann"), (PeerId([1; 32]), 100), 3, 0).unwrap();
        records.forget_machines((&id, "ann"), Order(order)).unwrap()
    });
    assert_eq!(freed, [1, 0, 0, 1]);
}

#[test]
fn lost_rules_are_written_back_by_a_server_that_holds_them_and_begun_by_none() {
    let share = Share::begun();
    let (first, old) = (share.server("a"), share.server("old"));
    drop(old);
    ban(&first, "ann");
    fs::remove_file(share.path(RULES)).unwrap();
    let others = ["new", "old"].map(|it| share.server(it));
    for other in &others {
        assert!(bans_ann(other).is_none() && other.change_rules(|_| ()).is_err());
    }
    turn(&first);
    for other in &others {
        turn(other);
        assert_eq!(bans_ann(other), Some(true));
    }
}

#[test]
fn restored_rules_undo_no_ban_that_a_server_has_on_its_disk() {
    let share = Share::begun();
    let backup = fs::read(share.path(RULES)).unwrap();
    ban(&share.server("a"), "ann");
    fs::write(share.path(RULES), backup).unwrap();
    assert_eq!(["a", "b"].map(|it| bans_ann(&share.server(it))), [Some(true); 2]);
}

#[test]
fn rules_that_go_back_to_what_was_read_during_a_write_are_written_again() {
    let share = Share::begun();
    let (records, backup) = (share.server("a"), fs::read(share.path(RULES)).unwrap());
    let ban_beside_a_read = |rules: &mut Rules| {
        records.read_rules().unwrap();
        rules.ban(&rules.id_of("ann"), Order(1));
    };
    records.change_rules(ban_beside_a_read).unwrap();
    fs::write(share.path(RULES), backup).unwrap();
    turn(&records);
    assert_eq!(bans_ann(&share.server("b")), Some(true));
}

#[test]
fn nothing_is_written_in_the_place_of_a_share_that_is_not_mounted() {
    let share = Share::begun();
    let records = share.server("a");
    ban(&records, "ann");
    fs::rename(share.path(""), share.0.path().join("away")).unwrap();
    let started_meanwhile = share.server("a");
    fs::create_dir(share.path("")).unwrap();
    for server in [&records, &started_meanwhile] {
        turn(server);
        assert!(bans_ann(server).is_none() && server.change_rules(|_| ()).is_err());
    }
    fs::rename(share.0.path().join("away"), share.path("")).expect("the mount point is empty");
    turn(&started_meanwhile);
    assert_eq!(bans_ann(&started_meanwhile), Some(true));
}

#[test]
fn damaged_rules_and_a_later_programs_are_neither_used_nor_replaced() {
    let share = Share::begun();
    let (records, path) = (share.server("a"), share.path(RULES));
    let later = fs::read_to_string(&path).unwrap().replace(":2", ":3");
    for text in ["{", "", "{}", r#"{"version":2,"salts":[]}"#, &later] {
        fs::write(&path, text).unwrap();
        assert!(records.read_rules().is_err() && records.change_rules(|_| ()).is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), text);
    }
}

#[test]
fn a_change_waits_for_this_servers_last_one_and_does_not_race_it() {
    let share = Share::begun();
    let (records, (has_begun, began)) = (share.server("a"), std::sync::mpsc::channel());
    std::thread::scope(|scope| {
        let mut calls = 0;
        let slow = records.change_rules(|rules| {
            calls += 1;
            if calls == 1 {
                let (records, has_begun) = (&records, has_begun.clone());
                let since = Instant::now();
                scope.spawn(move || {
                    records.change_rules(|it| (it.next_order(0), has_begun.send(())))
                });
                let is_raced = began.recv_timeout(QUEUE_WAIT_MAX / 6).is_ok();
                assert!(!is_raced || since.elapsed() >= QUEUE_WAIT_MAX);
            }
            rules.next_order(0)
        });
        slow.unwrap();
    });
}

#[test]
fn a_number_far_past_any_that_was_given_out_is_no_order() {
    let (share, now_ms) = (Share::begun(), 1_800_000_000_000);
    let rules = share.server("a").rules().unwrap();
    let is_taken = [0, now_ms, now_ms + 400 * 86_400_000, (1 << 53) - 1]
        .map(|it| rules.may_have_given(Order(it), now_ms));
    assert_eq!(is_taken, [false, true, true, false]);
}
