use super::*;

#[test]
fn a_schedule_starts_slowly_only_on_a_line_that_can_catch_up() {
    let schedule = Schedule { amount: 1000.0, span: 100.0 };
    assert_eq!(schedule.shortfall(50.0, 520.0, 10.0), 20.0);
    assert!(schedule.shortfall(50.0, 520.0, 20.0) < 0.0);
    assert!(schedule.shortfall(50.0, 560.0, 1e9) > 0.0);
    assert_eq!(schedule.shortfall(100.0, 1.0, 1e9), f64::INFINITY);
}
