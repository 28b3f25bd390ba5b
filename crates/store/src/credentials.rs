//! Finds a bucket's endpoint, region and credentials, as the AWS tools do, without using the network.

mod aws_file;

use std::fmt;
use std::io::ErrorKind;
use std::path::PathBuf;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::WebUrl;

use crate::{Error, S3Settings};

/// Looks up a variable of the environment.
pub(crate) type Variables<'a> = &'a dyn Fn(&str) -> Option<String>;

/// All that a client needs besides the bucket's name.
#[derive(Debug, PartialEq)]
pub(crate) struct Access {
    pub(crate) endpoint: Option<String>,
    pub(crate) region: Option<String>,
    pub(crate) ca_bundle: Option<PathBuf>,
    pub(crate) credentials: Credentials,
}

#[derive(PartialEq)]
pub(crate) enum Credentials {
    Static {
        id: String,
        secret: String,
        token: Option<String>,
    },
    /// A CI job's or a pod's token, which AWS's token service exchanges for a role.
    WebIdentity {
        token_file: String,
        role: String,
    },
    /// The role of this cloud machine or container, from its metadata address.
    Instance,
}

/// One profile, as the two AWS files give it.
struct Profile {
    name: String,
    is_chosen: bool,
    /// The credentials file's section comes first.
    sections: Vec<aws_file::Section>,
}

/// An empty variable counts as unset, since a template of settings leaves those behind.
pub(crate) fn variable(name: &str) -> Option<String> {
    let value = std::env::var(name).ok()?;
    Some(value.trim().to_owned()).filter(|it| !it.is_empty())
}

impl S3Settings {
    /// The endpoint and the region that the environment names, for `init` to write down.
    pub fn from_environment() -> Self {
        Self::of_variables(&variable)
    }

    fn of_variables(variables: Variables) -> Self {
        let first = |names: &[&str]| names.iter().find_map(|name| variables(name));
        Self {
            endpoint: first(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]),
            region: first(&["AWS_REGION", "AWS_DEFAULT_REGION"]),
            ..Self::default()
        }
    }
}

impl Access {
    /// The environment comes first, then the settings, and then the profile.
    pub(crate) fn find(settings: &S3Settings, variables: Variables) -> Result<Self, Error> {
        let (profile, given) =
            (Profile::read(settings, variables)?, S3Settings::of_variables(variables));
        let endpoint = given.endpoint.or(settings.endpoint.clone()).or(profile.get("endpoint_url"));
        if let Some(Err(reason)) = endpoint.as_deref().map(WebUrl::parse_mirror) {
            return Err(Error::Endpoint(reason.to_string()));
        }
        let region = given.region.or(settings.region.clone()).or(profile.get("region"));
        if let Some(region) = region.as_ref().filter(|it| !is_word(it)) {
            return Err(Error::Endpoint(format!("{region:?} is not the name of a region")));
        }
        let ca_bundle = variables("AWS_CA_BUNDLE").or(profile.get("ca_bundle")).map(PathBuf::from);
        let credentials = Credentials::find(settings, variables, &profile)?;
        Ok(Self { endpoint, region, ca_bundle, credentials })
    }
}

impl Credentials {
    fn find(settings: &S3Settings, variables: Variables, profile: &Profile) -> Result<Self, Error> {
        if let Some(found) = Self::of_keys(variables)? {
            return Ok(found);
        } else if let Some(found) = Self::of_keys(&|name| profile.get(&name.to_lowercase()))? {
            return Ok(found);
        }
        match variables("AWS_WEB_IDENTITY_TOKEN_FILE").zip(variables("AWS_ROLE_ARN")) {
            Some((token_file, role)) => Ok(Self::WebIdentity { token_file, role }),
            None if settings.instance_credentials => Ok(Self::Instance),
            None if profile.is_chosen || !profile.sections.is_empty() => {
                Err(Error::Credentials(format!(
                    "the profile {:?} has no aws_access_key_id; if it signs in another way, set the \
                     variables that `aws configure export-credentials --format env` prints",
                    profile.name
                )))
            }
            None => Err(Error::NoCredentials),
        }
    }

    fn of_keys(values: Variables) -> Result<Option<Self>, Error> {
        let names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
        // The values go into HTTP headers.
        let is_unfit = |name: &&&str| values(name).is_some_and(|it| !it.chars().all(is_printable));
        if let Some(name) = names.iter().find(is_unfit) {
            return Err(Error::Credentials(format!("{name} has a character that no key has")));
        }
        match names.map(values) {
            [Some(id), Some(secret), token] => Ok(Some(Self::Static { id, secret, token })),
            [None, None, _] => Ok(None),
            _ => Err(Error::Credentials(format!("give both {} and {}", names[0], names[1]))),
        }
    }
}

impl fmt::Debug for Credentials {
    /// Leaves out the secrets.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Static { id, .. } => write!(f, "the key {id}"),
            Self::WebIdentity { role, .. } => write!(f, "the role {role}"),
            Self::Instance => write!(f, "this machine's role"),
        }
    }
}

impl Profile {
    fn read(settings: &S3Settings, variables: Variables) -> Result<Self, Error> {
        let chosen = variables("AWS_PROFILE").or(settings.profile.clone());
        let (is_chosen, name) = (chosen.is_some(), chosen.unwrap_or("default".into()));
        let home = variables("HOME").or_else(|| variables("USERPROFILE")).map(PathBuf::from);
        let mut sections = Vec::new();
        for (variable, usual) in
            [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")]
        {
            let usual = home.as_ref().map(|home| home.join(".aws").join(usual));
            let Some(path) = variables(variable).map(PathBuf::from).or(usual) else { continue };
            let found = match files::if_present(path.metadata()) {
                // A service's user may be barred from the home folder, and need nothing there.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => None,
                found => found.to("read", &path)?,
            };
            if !found.is_some_and(|it| it.is_file()) {
                continue;
            }
            let mut file =
                aws_file::parse(&files::text(&files::read_small(&path)?)).map_err(|line| {
                    Error::Credentials(format!("{} has a mistake in line {line}", path.display()))
                })?;
            let titles = [name.clone(), format!("profile {name}")];
            sections.extend(titles.iter().filter_map(|it| file.remove(it)));
        }
        Ok(Self { name, is_chosen, sections })
    }

    fn get(&self, key: &str) -> Option<String> {
        let mut values = self.sections.iter().filter_map(|it| it.get(key));
        values.find(|it| !it.is_empty()).cloned()
    }
}

fn is_printable(character: char) -> bool {
    character == ' ' || character.is_ascii_graphic()
}

fn is_word(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(settings: &S3Settings, variables: &[(&str, &str)]) -> Result<Access, Error> {
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.into());
        Access::find(settings, &variable)
    }

    fn keys(id: &str, secret: &str) -> Credentials {
        Credentials::Static { id: id.into(), secret: secret.into(), token: None }
    }

    #[test]
    fn the_metadata_address_is_used_only_if_the_settings_say_so() {
        let in_a_container = [("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "/made-up")];
        let mut settings = S3Settings::default();
        assert!(matches!(find(&settings, &[]), Err(Error::NoCredentials)));
        assert!(matches!(find(&settings, &in_a_container), Err(Error::NoCredentials)));
        settings.instance_credentials = true;
        assert_eq!(find(&settings, &[]).unwrap().credentials, Credentials::Instance);
    }

    #[test]
    fn half_a_key_or_a_garbled_one_is_refused_by_name() {
        let half = [("AWS_ACCESS_KEY_ID", "id")];
        let garbled = [("AWS_ACCESS_KEY_ID", "i\nd"), ("AWS_SECRET_ACCESS_KEY", "secret")];
        for variables in [&half[..], &garbled] {
            let said = find(&S3Settings::default(), variables).unwrap_err().to_string();
            assert!(said.contains("AWS_ACCESS_KEY_ID"), "{said}");
        }
    }

    #[test]
    fn a_profile_is_read_as_windows_saves_it_and_the_environment_comes_first() {
        let home = tempfile::tempdir().unwrap();
        let aws = home.path().join(".aws");
        std::fs::create_dir(&aws).unwrap();
        let credentials =
            "\u{feff}[ci]\r\naws_access_key_id = id\r\n\r\naws_secret_access_key=a/b+c=\r\n";
        std::fs::write(aws.join("credentials"), credentials).unwrap();
        std::fs::write(aws.join("config"), "# ours\n[profile ci]\nregion = eu-west-1\n").unwrap();
        let home = ("HOME", home.path().to_str().unwrap());
        let settings = S3Settings { profile: Some("ci".into()), ..S3Settings::default() };

        let access = find(&settings, &[home]).unwrap();
        assert_eq!(access.credentials, keys("id", "a/b+c="));
        assert_eq!(access.region.as_deref(), Some("eu-west-1"));
        let set =
            [home, ("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b"), ("AWS_REGION", "c")];
        let access = find(&settings, &set).unwrap();
        assert_eq!((access.credentials, access.region.as_deref()), (keys("a", "b"), Some("c")));
        let said = find(&settings, &[home, ("AWS_PROFILE", "typo")]).unwrap_err().to_string();
        assert!(said.contains("\"typo\""), "{said}");
    }
}
