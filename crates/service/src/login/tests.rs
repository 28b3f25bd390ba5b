use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use ed25519_dalek::{Signer, SigningKey};
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::*;

fn token(seed: u8, header: &Value, changes: &Value) -> String {
    let now = jsonwebtoken::get_current_timestamp();
    let mut claims = json!({ "iss": "id", "aud": ["sky", "shop"], "sub": "ann", "exp": now + 600 });
    let fields = claims.as_object_mut().unwrap();
    fields.extend(changes.as_object().unwrap().clone());
    fields.retain(|_, it| !it.is_null());
    let signed = [header, &claims].map(|it| BASE64.encode(it.to_string())).join(".");
    let signature = SigningKey::from_bytes(&[seed; 32]).sign(signed.as_bytes());
    format!("{signed}.{}", BASE64.encode(signature.to_bytes()))
}

fn write_keys(folder: &std::path::Path, seed: u8) {
    let x = BASE64.encode(SigningKey::from_bytes(&[seed; 32]).verifying_key());
    let key = json!({ "kty": "OKP", "crv": "Ed25519", "kid": seed.to_string(), "x": x });
    let keys = json!({ "keys": [{ "kty": "future" }, { "kty": "oct", "k": "c2VjcmV0" }, key] });
    std::fs::write(folder.join("keys"), format!("\u{feff}{keys}\r\n")).unwrap();
}

fn login() -> (Arc<Login>, tempfile::TempDir) {
    login_with(Duration::ZERO)
}

fn login_with(retry: Duration) -> (Arc<Login>, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    write_keys(folder.path(), 1);
    let settings = LoginSettings::new("keys".into(), "id".into(), "sky".into());
    let login = Arc::new(Login { retry, ..Login::new(settings, folder.path()) });
    let reader = login.clone();
    tokio::spawn(async move { reader.keep_reading().await });
    (login, folder)
}

async fn check(login: &Login, token: &str) -> Result<Player, Refusal> {
    login.check(token, patchswarm_runtime::unix_ms).await
}

#[tokio::test]
async fn each_wrong_token_gets_its_own_refusal() {
    let (login, _folder) = login();
    let (ours, none) = (&json!({ "alg": "EdDSA", "kid": "1" }), &json!({}));
    assert_eq!(check(&login, &token(1, ours, none)).await.unwrap().account, "ann");
    for (token, expected) in [
        (token(2, ours, none), "token_signature"),
        (token(1, &json!({ "alg": "EdDSA", "kid": "2" }), none), "token_key"),
        (token(1, &json!({ "alg": "RS256", "kid": "1" }), none), "token_key"),
        (token(1, &json!({ "alg": "HS256" }), none), "token_algorithm"),
        (token(1, &json!({ "alg": "none" }), none), "token_malformed"),
        (token(1, ours, &json!({ "exp": 1000 })), "token_expired"),
        (token(1, ours, &json!({ "nbf": 1_u64 << 40 })), "token_early"),
        (token(1, ours, &json!({ "iss": "other" })), "token_issuer"),
        (token(1, ours, &json!({ "aud": "shop" })), "token_audience"),
        (token(1, ours, &json!({ "sub": "" })), "token_claims"),
        (token(1, ours, &json!({ "sub": "a".repeat(256) })), "token_claims"),
        ("ann".into(), "token_malformed"),
    ] {
        assert_eq!(check(&login, &token).await.unwrap_err().name, expected);
    }
    for claim in ["exp", "iss", "aud", "sub"] {
        let refusal = check(&login, &token(1, ours, &json!({ claim: null }))).await.unwrap_err();
        assert!(refusal.message.contains(claim), "{refusal:?}");
    }
}

#[tokio::test]
async fn no_changed_token_passes() {
    let ((login, _folder), mut rng) = (login(), rand::rngs::StdRng::seed_from_u64(1));
    let sound = token(1, &json!({ "alg": "EdDSA" }), &json!({}));
    for _ in 0..2000 {
        let (at, mut changed) = (rng.random_range(0..sound.len()), sound.clone());
        let with =
            String::from_iter((0..rng.random_range(0..3)).map(|_| rng.random_range('!'..='~')));
        changed.replace_range(at..=at, &with);
        assert_eq!(check(&login, &changed).await.is_ok(), changed == sound, "{changed}");
    }
}

#[tokio::test]
async fn a_new_key_is_found_a_retired_one_refused_and_a_failed_read_loses_none() {
    let (login, folder) = login();
    let of =
        |seed: u8| token(seed, &json!({ "alg": "EdDSA", "kid": seed.to_string() }), &json!({}));
    let passes = async |seed| check(&login, &of(seed)).await.map(drop).map_err(|it| it.name);
    assert_eq!(passes(1).await, Ok(()));
    write_keys(folder.path(), 2);
    assert_eq!([passes(2).await, passes(1).await], [Ok(()), Err("token_key")]);
    std::fs::write(folder.path().join("keys"), "<html>").unwrap();
    assert_eq!([passes(3).await, passes(2).await], [Err("login_down"), Ok(())]);
}

#[tokio::test]
async fn a_private_channel_needs_its_name_in_the_token() {
    let (login, _folder) = login();
    for (claim, has_beta) in [
        (json!(null), false),
        (json!("betas"), false),
        (json!("qa beta"), true),
        (json!(["beta"]), true),
    ] {
        let token = token(1, &json!({ "alg": "EdDSA" }), &json!({ "channels": claim }));
        let player = check(&login, &token).await.unwrap();
        assert_eq!(["live", "beta"].map(|it| login.admits(&player, it)), [true, has_beta]);
    }
}

#[tokio::test]
async fn a_new_key_is_found_without_an_id_or_with_padding_and_an_empty_set_is_believed() {
    let (login, folder) = login();
    let of = |seed| token(seed, &json!({ "alg": "EdDSA" }), &json!({}));
    assert!(check(&login, &of(1)).await.is_ok());
    let x = BASE64.encode(SigningKey::from_bytes(&[2; 32]).verifying_key()) + "=";
    let keys =
        [json!({ "kty": "OKP", "crv": "Ed25519", "x": x }), json!({ "kty": "RSA", "kid": "cut" })];
    std::fs::write(folder.path().join("keys"), json!({ "keys": keys }).to_string()).unwrap();
    assert!(check(&login, &of(2)).await.is_ok() && login.trouble().unwrap().contains("cut"));
    std::fs::write(folder.path().join("keys"), r#"{"keys":[]}"#).unwrap();
    for seed in [3, 2] {
        assert_eq!(check(&login, &of(seed)).await.unwrap_err().name, "token_key");
    }
}

#[tokio::test]
async fn callers_that_hang_up_cause_no_read_out_of_turn() {
    let (retry, began_at) = (Duration::from_millis(50), Instant::now());
    let ((login, _folder), mut reads) = (login_with(retry), std::collections::BTreeSet::new());
    for _ in 0..100 {
        let stranger = token(2, &json!({ "alg": "EdDSA" }), &json!({}));
        timeout(retry / 25, check(&login, &stranger)).await.ok();
        reads.extend(login.known.borrow().tried_at);
    }
    assert!(reads.len() > 1 && retry * (reads.len() as u32 - 1) <= began_at.elapsed());
}

#[tokio::test]
async fn times_are_judged_by_the_given_clock_and_a_number_names_an_account() {
    let (login, _folder) = login();
    let token =
        token(1, &json!({ "alg": "EdDSA" }), &json!({ "sub": 4711, "nbf": 5000, "exp": 6000.5 }));
    let at = async |now_s: u64| {
        login
            .check(&token, || now_s * 1000)
            .await
            .map(|it| it.account)
            .map_err(|it| (it.status.as_u16(), it.name))
    };
    let expected = [Err((503, "token_early")), Ok("4711".into()), Err((401, "token_expired"))];
    assert_eq!([at(4000).await, at(5500).await, at(7000).await], expected);
}
