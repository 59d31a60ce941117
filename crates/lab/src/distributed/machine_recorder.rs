//! Writes one machine's records, with its offsets from the reference clock.

use std::time::Duration;

use tokio::sync::Mutex;
use trackmesh_checker::{Event, RecordingWriter};

use super::reference_clock::ReferenceClient;
use crate::recorder::{HarnessClock, Recorder};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct MachineRecorder {
    pub recorder: Recorder,
    /// Concurrent measurements would consume each other's replies.
    reference: Mutex<ReferenceClient>,
}

impl MachineRecorder {
    pub async fn connect(reference: &str) -> anyhow::Result<Self> {
        let recorder = Recorder::new(HarnessClock::start());
        let reference = ReferenceClient::connect(reference, recorder.clock).await?;
        Ok(Self { recorder, reference: reference.into() })
    }

    /// Moves records to `writer` until `activity` completes, then finishes the file.
    pub async fn write_records_during(
        &self,
        mut writer: RecordingWriter,
        activity: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        tokio::select! {
            result = activity => result?,
            result = self.write_periodically(&mut writer) => result?,
        }
        self.write_records(&mut writer)?;
        Ok(writer.finish()?)
    }

    async fn write_periodically(&self, writer: &mut RecordingWriter) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(MEASUREMENT_INTERVAL).await;
            // A network fault may make the reference unreachable; the checker interpolates.
            if let Err(error) = self.record_clock_offset().await {
                tracing::warn!(%error, "clock offset not measured");
            }
            self.write_records(writer)?;
        }
    }

    fn write_records(&self, writer: &mut RecordingWriter) -> anyhow::Result<()> {
        let records = self.recorder.take_recording().records;
        Ok(records.iter().try_for_each(|record| writer.write_record(record))?)
    }

    /// Announces a start `delay_us` from now, and returns its time on the reference clock.
    pub async fn announce_start(&self, delay_us: i64) -> anyhow::Result<i64> {
        let start_at_us =
            self.record_clock_offset().await? + self.recorder.clock.now_us() + delay_us;
        self.reference.lock().await.announce_start_time(start_at_us).await?;
        Ok(start_at_us)
    }

    /// Returns the reference time minus the local harness time.
    pub async fn record_clock_offset(&self) -> anyhow::Result<i64> {
        let sample = self.reference.lock().await.measure_offset().await?;
        let (offset_us, error_us) = (sample.offset_us, sample.error_us as u32);
        self.recorder.record_event(Event::ClockMeasured { offset_us, error_us });
        Ok(offset_us)
    }
}
