//! Files that are fetched whole: manifests and statements.

use reqwest::Url;

use super::{Client, parse};
use crate::body::Body;
use crate::throttle::Prepaid;
use crate::{FetchError, Throttle};

/// What [`Client::get_small`] brings.
#[derive(Debug)]
pub struct SmallFile {
    /// The whole file.
    pub bytes: Vec<u8>,
    /// Where it lies, if the server redirected us.
    pub moved_to: Option<String>,
}

impl Client {
    /// Fetches a whole file of at most `len_max` bytes.
    pub async fn get_small(
        &self,
        url: &str,
        len_max: usize,
        throttle: &Throttle,
    ) -> Result<SmallFile, FetchError> {
        let url = parse(url)?;
        if throttle.has_limit()
            && let Some(file) = self.get_in_slices(&url, len_max, throttle).await?
        {
            return Ok(file);
        }
        let (mut body, mut bytes) = (Body::get(&self.0, &url, None).await?, Vec::new());
        append(&mut bytes, &mut body, len_max, throttle, Prepaid::default()).await?;
        Ok(SmallFile::new(bytes, &url, body.url))
    }

    /// `None` if the server's ranges are not plainly those of one file, as when it is replaced meanwhile,
    /// or if a slice after the first fails.
    async fn get_in_slices(
        &self,
        url: &Url,
        len_max: usize,
        throttle: &Throttle,
    ) -> Result<Option<SmallFile>, FetchError> {
        let (mut bytes, mut from, mut first) = (Vec::new(), url.clone(), None);
        let mut end = len_max as u64;
        while (bytes.len() as u64) < end {
            let start = bytes.len() as u64;
            let (mut body, prepaid) = match self.ask(&from, start..end, throttle).await {
                Err(_) if start > 0 => return Ok(None),
                // An empty file has no range.
                Err(FetchError::Status(status)) if status == 416 => return Ok(None),
                asked => asked?,
            };
            if !body.is_range() {
                bytes.clear();
                append(&mut bytes, &mut body, len_max, throttle, prepaid).await?;
                return Ok(Some(SmallFile::new(bytes, url, body.url)));
            }
            let version = body.version().filter(|it| it == first.get_or_insert_with(|| it.clone()));
            let Some((len, _)) = version else { return Ok(None) };
            end = (len <= len_max as u64).then_some(len).ok_or(FetchError::TooLong)?;
            let expected = end.min(start + prepaid.bytes);
            match append(&mut bytes, &mut body, len_max, throttle, prepaid).await {
                Err(_) if start > 0 => return Ok(None),
                appended => appended?,
            }
            if bytes.len() as u64 != expected {
                return Ok(None);
            }
            from = body.url;
        }
        Ok(Some(SmallFile::new(bytes, url, from)))
    }
}

impl SmallFile {
    fn new(bytes: Vec<u8>, asked: &Url, answered: Url) -> Self {
        Self { bytes, moved_to: (answered != *asked).then(|| answered.into()) }
    }
}

async fn append(
    bytes: &mut Vec<u8>,
    body: &mut Body,
    len_max: usize,
    throttle: &Throttle,
    mut prepaid: Prepaid,
) -> Result<(), FetchError> {
    while let Some(chunk) = body.read().await? {
        if bytes.len() + chunk.len() > len_max {
            return Err(FetchError::TooLong);
        }
        bytes.extend_from_slice(&chunk);
        throttle.pass(chunk.len(), &mut prepaid).await;
    }
    Ok(())
}
