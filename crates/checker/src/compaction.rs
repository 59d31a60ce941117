//! A lossless encoding that stores a frame record in about 3 bytes. See `journal/many-machines.md`.
//!
//! Records are grouped by frame stream. Their varying fields move to columns, as differences from
//! a prediction, and each column is stored one byte position at a time. Zlib compresses the result.

use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib_with_limit;
use serde::{Deserialize, Serialize};

use crate::event::{Event, HostIndex, Payload, Picture, Record, TrackIndex};

const COMPRESSION_LEVEL: u8 = 6;
const MAX_DECOMPRESSED_BYTES: usize = u32::MAX as usize;
/// How often each column is differenced: time, timestamp, frame number, payload size, sequence.
const DIFFERENCE_ORDERS: [usize; COLUMN_COUNT] = [1, 2, 1, 0, 1];
const COLUMN_COUNT: usize = 5;
const VALUE_BYTES: usize = size_of::<i64>();

type Row = [i64; COLUMN_COUNT];

#[derive(Serialize, Deserialize)]
struct Table {
    /// The fields that the columns hold are 0.
    records: Vec<Record>,
    columns: [[Vec<u8>; VALUE_BYTES]; COLUMN_COUNT],
}

/// Keeps the order of the records of each frame stream, and that of all other records.
pub fn encode_compact(mut records: Vec<Record>) -> Result<Vec<u8>, String> {
    records.sort_by_key(get_frame_stream);
    let rows: Vec<_> =
        records.iter_mut().map(|record| replace_fields(record, Row::default())).collect();
    let columns = std::array::from_fn(|column| {
        encode_column(rows.iter().map(|row| row[column]).collect(), DIFFERENCE_ORDERS[column])
    });
    let bytes = postcard::to_stdvec(&Table { records, columns }).expect("records serialize");
    if bytes.len() > MAX_DECOMPRESSED_BYTES {
        return Err(format!("byte_count={} exceeds {MAX_DECOMPRESSED_BYTES}", bytes.len()));
    }
    Ok(compress_to_vec_zlib(&bytes, COMPRESSION_LEVEL))
}

pub fn decode_compact(bytes: &[u8]) -> Result<Vec<Record>, String> {
    let bytes = decompress_to_vec_zlib_with_limit(bytes, MAX_DECOMPRESSED_BYTES)
        .map_err(|error| format!("truncated or corrupt: {error}"))?;
    let Table { mut records, columns } =
        postcard::from_bytes(&bytes).map_err(|error| format!("corrupt table: {error}"))?;
    if columns.iter().flatten().any(|plane| plane.len() != records.len()) {
        return Err(format!("a column's length differs from record_count={}", records.len()));
    }
    let columns: [_; COLUMN_COUNT] =
        std::array::from_fn(|column| decode_column(&columns[column], DIFFERENCE_ORDERS[column]));
    for (index, record) in records.iter_mut().enumerate() {
        replace_fields(record, columns.each_ref().map(|values| values[index]));
    }
    Ok(records)
}

/// Returns the subscriber, if any, and the track of a frame record.
fn get_frame_stream(record: &Record) -> Option<(Option<HostIndex>, TrackIndex)> {
    match &record.event {
        Event::FramePublished(frame) => Some((None, frame.track)),
        Event::FrameDelivered(frame) => Some((Some(frame.host), frame.track)),
        _ => None,
    }
}

/// Stores `row` in the fields that `record` has, and returns their previous values.
fn replace_fields(record: &mut Record, mut row: Row) -> Row {
    let [time, timestamp, frame_number, payload_size, sequence] = &mut row;
    macro_rules! swap_field {
        ($field:expr, $value:ident) => {
            *$value = std::mem::replace($field, *$value as _) as i64
        };
    }
    std::mem::swap(&mut record.time_us, time);
    match &mut record.event {
        Event::FramePublished(frame) => {
            if let Some(timestamp_us) = &mut frame.timestamp_us {
                swap_field!(timestamp_us, timestamp);
            }
            swap_field!(&mut frame.frame, frame_number);
            swap_field!(&mut frame.payload_bytes, payload_size);
        }
        Event::FrameDelivered(frame) => {
            swap_field!(&mut frame.timestamp_us, timestamp);
            if let Payload::Valid { frame } | Payload::Picture(Picture { frame, .. }) =
                &mut frame.payload
            {
                swap_field!(frame, frame_number);
            }
            swap_field!(&mut frame.payload_bytes, payload_size);
            swap_field!(&mut frame.sequence, sequence);
        }
        _ => {}
    }
    row
}

fn encode_column(mut values: Vec<i64>, difference_order: usize) -> [Vec<u8>; VALUE_BYTES] {
    for _ in 0..difference_order {
        for index in (1..values.len()).rev() {
            values[index] = values[index].wrapping_sub(values[index - 1]);
        }
    }
    let to_zigzag_bytes = |value: &i64| ((value << 1) ^ (value >> 63)).to_le_bytes();
    std::array::from_fn(|byte| values.iter().map(|value| to_zigzag_bytes(value)[byte]).collect())
}

fn decode_column(planes: &[Vec<u8>; VALUE_BYTES], difference_order: usize) -> Vec<i64> {
    let decode_value = |index: usize| {
        let zigzag = u64::from_le_bytes(planes.each_ref().map(|plane| plane[index]));
        (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
    };
    let mut values: Vec<_> = (0..planes[0].len()).map(decode_value).collect();
    for _ in 0..difference_order {
        for index in 1..values.len() {
            values[index] = values[index].wrapping_add(values[index - 1]);
        }
    }
    values
}
