//! Reads a ledger's parts in turn. The long ones stay in the file's own bytes.

use bytes::Bytes;
use serde::Deserialize;

use super::error::LedgerError;

pub(super) struct Reader<'a> {
    file: &'a Bytes,
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub(super) fn at(file: &'a Bytes, offset: usize) -> Self {
        Self { file, rest: &file[offset..] }
    }

    pub(super) fn offset(&self) -> usize {
        self.file.len() - self.rest.len()
    }

    /// All that has been read from this offset on, with no copy.
    pub(super) fn since(&self, offset: usize) -> Bytes {
        self.file.slice(offset..self.offset())
    }

    pub(super) fn value<T: Deserialize<'a>>(&mut self) -> Result<T, LedgerError> {
        let value;
        (value, self.rest) =
            postcard::take_from_bytes(self.rest).map_err(|_| LedgerError::Malformed)?;
        Ok(value)
    }

    /// This and the next three give what [`Self::value`] would, several times as fast.
    #[inline(always)]
    pub(super) fn number(&mut self) -> Result<u64, LedgerError> {
        let word = self.rest.first_chunk().map_or(u64::MAX, |it| u64::from_le_bytes(*it));
        // Each byte has seven bits of the number, and its top bit says that another follows.
        let len = (!word & 0x8080_8080_8080_8080).trailing_zeros() as usize / 8 + 1;
        if len > 8 {
            return self.value();
        }
        self.rest = &self.rest[len..];
        let word = word & (u64::MAX >> (64 - 8 * len));
        Ok((0..8).fold(0, |number, byte| number | (word >> byte) & (0x7f << (7 * byte))))
    }

    #[inline(always)]
    pub(super) fn optional_number(&mut self) -> Result<Option<u64>, LedgerError> {
        match self.array()? {
            [0] => Ok(None),
            [1] => self.number().map(Some),
            _ => Err(LedgerError::Malformed),
        }
    }

    #[inline(always)]
    pub(super) fn text(&mut self) -> Result<&'a str, LedgerError> {
        str::from_utf8(self.list::<1>()?.as_flattened()).map_err(|_| LedgerError::Malformed)
    }

    #[inline(always)]
    pub(super) fn array<const N: usize>(&mut self) -> Result<[u8; N], LedgerError> {
        let array;
        (array, self.rest) = self.rest.split_first_chunk().ok_or(LedgerError::Malformed)?;
        Ok(*array)
    }

    /// A list whose items have `N` bytes each.
    #[inline(always)]
    pub(super) fn list<const N: usize>(&mut self) -> Result<&'a [[u8; N]], LedgerError> {
        let count = usize::try_from(self.number()?).unwrap_or(usize::MAX);
        let items = self.rest.as_chunks().0.get(..count).ok_or(LedgerError::Malformed)?;
        self.rest = &self.rest[count * N..];
        Ok(items)
    }

    /// A string of bytes, with no copy.
    pub(super) fn bytes(&mut self) -> Result<Bytes, LedgerError> {
        self.value().map(|it| self.file.slice_ref(it))
    }

    /// A value that must end the file.
    pub(super) fn last<T: Deserialize<'a>>(mut self) -> Result<T, LedgerError> {
        let value = self.value()?;
        self.rest.is_empty().then_some(value).ok_or(LedgerError::Malformed)
    }
}

pub(super) fn append(file: &mut Vec<u8>, value: &impl serde::Serialize) {
    postcard::to_io(value, file).expect("plain data");
}
