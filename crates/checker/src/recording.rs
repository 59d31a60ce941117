//! Recording files: the binary writer, the directory reader and the JSON Lines export.
//!
//! A binary file is [`MAGIC`], a version byte, then postcard-encoded `Option<Record>` values.
//! `None` ends the file, so a file without it is truncated. A compact file has [`COMPACT_MAGIC`],
//! the version byte, then the encoding of [`crate::compaction`].

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::clock_correction::correct_clock;
use crate::compaction::{decode_compact, encode_compact};
use crate::event::{Event, Record};

pub const FORMAT_VERSION: u8 = 2;
const MAGIC: &[u8] = b"trackmesh-recording\n";
const COMPACT_MAGIC: &[u8] = b"trackmesh-compact-recording\n";
const BINARY_EXTENSION: &str = "tmrec";
const JSON_LINES_EXTENSION: &str = "jsonl";

/// The merged records of one run, on the harness clock.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Recording {
    pub records: Vec<Record>,
}

#[derive(Debug, thiserror::Error)]
pub enum RecordingError {
    #[error("cannot access path={path:?}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("directory={0:?} contains no .{BINARY_EXTENSION} file")]
    NoFiles(PathBuf),
    #[error("file={path:?} is not a valid recording: {reason}")]
    Malformed { path: PathBuf, reason: String },
}

fn describe_io_error(path: &Path) -> impl Fn(io::Error) -> RecordingError {
    move |error| RecordingError::Io { path: path.to_owned(), error }
}

impl Recording {
    pub fn push(&mut self, time_us: i64, event: Event) {
        self.records.push(Record { time_us, event });
    }

    /// Reads every `.tmrec` file in or below the directory `path`, or the single `.tmrec` or
    /// `.jsonl` file `path`. Corrects each file's clock and merges the records by time.
    pub fn read(path: &Path) -> Result<Self, RecordingError> {
        let mut records = Vec::new();
        for path in list_recording_files(path)? {
            let bytes = fs::read(&path).map_err(describe_io_error(&path))?;
            let decoded = if has_extension(&path, JSON_LINES_EXTENSION) {
                decode_json_lines(&bytes)
            } else {
                decode_binary(&bytes)
            };
            let mut decoded =
                decoded.map_err(|reason| RecordingError::Malformed { path, reason })?;
            correct_clock(&mut decoded);
            records.append(&mut decoded);
        }
        records.sort_by_key(|record| record.time_us);
        Ok(Self { records })
    }

    /// Writes all records to `directory/name.tmrec`.
    pub fn write(&self, directory: &Path, name: &str) -> Result<(), RecordingError> {
        let mut writer = RecordingWriter::create(directory, name)?;
        self.records.iter().try_for_each(|record| writer.write_record(record))?;
        writer.finish()
    }

    /// Writes one JSON object per record.
    pub fn export_json_lines(&self, output: impl Write) -> io::Result<()> {
        let mut output = BufWriter::new(output);
        for record in &self.records {
            serde_json::to_writer(&mut output, record)?;
            output.write_all(b"\n")?;
        }
        output.flush()
    }
}

/// Rewrites the `.tmrec` file `path`, or each one in or below that directory, in the compact
/// encoding. Every record is kept exactly.
pub fn compact_files(path: &Path) -> Result<(), RecordingError> {
    for path in list_recording_files(path)? {
        let bytes = fs::read(&path).map_err(describe_io_error(&path))?;
        let body = (decode_binary(&bytes).and_then(encode_compact))
            .map_err(|reason| RecordingError::Malformed { path: path.clone(), reason })?;
        let temporary_path = path.with_extension("compacting");
        let mut file = File::create(&temporary_path).map_err(describe_io_error(&temporary_path))?;
        file.write_all(&[COMPACT_MAGIC, &[FORMAT_VERSION], &body].concat())
            .and_then(|()| file.sync_all())
            .and_then(|()| fs::rename(&temporary_path, &path))
            .map_err(describe_io_error(&temporary_path))?;
    }
    Ok(())
}

/// Appends the records of one machine to a file.
pub struct RecordingWriter {
    path: PathBuf,
    output: BufWriter<File>,
}

impl RecordingWriter {
    /// Creates `directory` if it is missing, and creates or replaces `directory/name.tmrec`.
    pub fn create(directory: &Path, name: &str) -> Result<Self, RecordingError> {
        fs::create_dir_all(directory).map_err(describe_io_error(directory))?;
        let path = directory.join(format!("{name}.{BINARY_EXTENSION}"));
        let file = File::create(&path).map_err(describe_io_error(&path))?;
        let mut writer = Self { path, output: BufWriter::with_capacity(1 << 16, file) };
        writer.write_bytes(&[MAGIC, &[FORMAT_VERSION]].concat())?;
        Ok(writer)
    }

    pub fn write_record(&mut self, record: &Record) -> Result<(), RecordingError> {
        self.write_entry(Some(record))
    }

    /// Writes the end marker. The reader refuses a file without it as truncated.
    pub fn finish(mut self) -> Result<(), RecordingError> {
        self.write_entry(None)?;
        self.output.flush().map_err(describe_io_error(&self.path))
    }

    fn write_entry(&mut self, entry: Option<&Record>) -> Result<(), RecordingError> {
        self.write_bytes(&postcard::to_stdvec(&entry).expect("records serialize to postcard"))
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<(), RecordingError> {
        self.output.write_all(bytes).map_err(describe_io_error(&self.path))
    }
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|actual| actual == extension)
}

fn list_recording_files(path: &Path) -> Result<Vec<PathBuf>, RecordingError> {
    let files = if path.is_dir() { list_binary_files(path)? } else { vec![path.to_owned()] };
    if files.is_empty() { Err(RecordingError::NoFiles(path.to_owned())) } else { Ok(files) }
}

fn list_binary_files(directory: &Path) -> Result<Vec<PathBuf>, RecordingError> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory).follow_links(true).sort_by_file_name() {
        let entry = entry.map_err(io::Error::from).map_err(describe_io_error(directory))?;
        if entry.file_type().is_file() && has_extension(entry.path(), BINARY_EXTENSION) {
            files.push(entry.into_path());
        }
    }
    Ok(files)
}

fn decode_binary(bytes: &[u8]) -> Result<Vec<Record>, String> {
    let (&version, mut remaining) = bytes
        .strip_prefix(MAGIC)
        .or(bytes.strip_prefix(COMPACT_MAGIC))
        .and_then(<[u8]>::split_first)
        .ok_or("the file header is missing")?;
    if version != FORMAT_VERSION {
        return Err(format!("format_version={version}, expected {FORMAT_VERSION}"));
    }
    if bytes.starts_with(COMPACT_MAGIC) {
        return decode_compact(remaining);
    }
    let mut records = Vec::new();
    loop {
        let offset = bytes.len() - remaining.len();
        match postcard::take_from_bytes::<Option<Record>>(remaining) {
            Ok((Some(record), rest)) => {
                records.push(record);
                remaining = rest;
            }
            Ok((None, [])) => return Ok(records),
            Ok((None, _)) => return Err(format!("data follows the end marker at offset={offset}")),
            Err(error) => return Err(format!("truncated or corrupt at offset={offset}: {error}")),
        }
    }
}

fn decode_json_lines(bytes: &[u8]) -> Result<Vec<Record>, String> {
    let records = serde_json::Deserializer::from_slice(bytes).into_iter();
    records.collect::<Result<_, _>>().map_err(|error| error.to_string())
}
