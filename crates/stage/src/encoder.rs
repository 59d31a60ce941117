//! Encodes one rendition, without B-frames and with keyframes only on request.
//!
//! The `openh264` crate's safe encoder can neither use CABAC nor follow the frame rate, so this
//! module calls the C interface.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr::null_mut;

use anyhow::ensure;
use openh264::OpenH264API;
use openh264_sys2::{
    API, ASP_EXT_SAR, CONSTANT_ID, ENCODER_OPTION_FRAME_RATE, ENCODER_OPTION_TRACE_LEVEL,
    ISVCEncoder, LOW_COMPLEXITY, PRO_MAIN, RC_TIMESTAMP_MODE, SEncParamExt, SFrameBSInfo,
    SSourcePicture, WELS_LOG_QUIET, videoFormatI420, videoFrameTypeIDR,
};
use trackmesh_protocol::stage::PictureSize;
use trackmesh_protocol::time::SessionTimestamp;

use crate::byte_budget::ByteBudget;
use crate::decoder::DisplayFormat;
use crate::mask_refresh::Refresh;
use crate::mask_verifier::MaskVerifier;
use crate::picture::{Picture, SUBSAMPLING};

/// The rate control overshoots, so it aims at this percentage of the declared bitrate.
const TARGET_PERCENT: u64 = 92;
const MIN_QUANTIZER: c_int = 12;
/// The rate control never quantizes a keyframe coarser than 40, except by its least quantizer. So
/// that rises through these values while the keyframes of a moving mask exceed the budget.
const COARSE_QUANTIZERS: [c_int; 2] = [44, 51];

/// A change of any field needs a new encoder.
#[derive(Clone, PartialEq)]
pub struct EncoderSettings {
    pub size: PictureSize,
    /// By how much a moving mask has reduced `size`.
    pub mask_divisor: u32,
    pub bitrate_bps: u64,
    pub display_format: DisplayFormat,
}

pub struct Encoder {
    library: OpenH264API,
    codec: *mut ISVCEncoder,
    pub settings: EncoderSettings,
    /// Has decoded every picture since a keyframe.
    verifier: Option<MaskVerifier>,
    /// Whether a picture since the last encoded one has hidden more.
    needs_verification: bool,
    /// From the first picture that fails the verifier's check, until the masks are still.
    budget: Option<ByteBudget>,
    has_exceeded_budget: bool,
    min_quantizer: c_int,
}

/// Calls a method of `encoder.codec`, and returns an error unless its status is 0.
macro_rules! call_codec {
    ($encoder:ident.$method:ident($($argument:expr),*)) => {{
        let method = (**$encoder.codec).$method.expect("OpenH264 defines every method");
        let status = method($encoder.codec, $($argument),*);
        let size = $encoder.settings.size;
        ensure!(status == 0, "{} failed with status={status} for size={size}", stringify!($method));
    }};
}

impl Encoder {
    pub fn new(settings: EncoderSettings, frame_rate: f32) -> anyhow::Result<Self> {
        Self::with_min_quantizer(settings, frame_rate, MIN_QUANTIZER)
    }

    fn with_min_quantizer(
        settings: EncoderSettings,
        frame_rate: f32,
        min_quantizer: c_int,
    ) -> anyhow::Result<Self> {
        let (library, mut codec) = (crate::load_library()?, null_mut());
        // SAFETY: The function only writes to `codec`.
        let status = unsafe { library.WelsCreateSVCEncoder(&raw mut codec) };
        ensure!(status == 0 && !codec.is_null(), "cannot create an encoder: status={status}");
        let encoder = Self {
            library,
            codec,
            settings,
            verifier: None,
            needs_verification: false,
            budget: None,
            has_exceeded_budget: false,
            min_quantizer,
        };
        let (mut parameters, mut log_level) = (SEncParamExt::default(), WELS_LOG_QUIET);
        // SAFETY: `codec` is valid until `drop`, and each pointer has the type that its method
        // expects and outlives the call.
        unsafe {
            call_codec!(encoder.SetOption(ENCODER_OPTION_TRACE_LEVEL, (&raw mut log_level).cast()));
            call_codec!(encoder.GetDefaultParams(&raw mut parameters));
            encoder.settings.write_parameters(&mut parameters, frame_rate);
            (parameters.iMinQp, parameters.iMaxQp) = (min_quantizer, 51);
            call_codec!(encoder.InitializeExt(&raw const parameters));
        }
        Ok(encoder)
    }

    /// Returns an access unit, and whether it is an IDR picture. The first one always is. The access
    /// unit is empty if the picture is left out.
    pub fn encode_picture(
        &mut self,
        picture: &Picture,
        timestamp: SessionTimestamp,
        frame_rate: f32,
        force_keyframe: bool,
        refresh: Refresh,
    ) -> anyhow::Result<(Vec<u8>, bool)> {
        if refresh == Refresh::Idle {
            (self.verifier, self.budget, self.has_exceeded_budget) = (None, None, false);
            if self.min_quantizer != MIN_QUANTIZER {
                *self = Self::new(self.settings.clone(), frame_rate)?;
            }
        }
        self.needs_verification |= refresh == Refresh::Verify;
        let force_keyframe = force_keyframe
            || refresh == Refresh::Keyframe
            || self.needs_verification && self.verifier.is_none();
        if let Some(budget) = self.budget.as_ref().filter(|it| it.is_exceeded(timestamp)) {
            self.has_exceeded_budget = true;
            if !force_keyframe && budget.allows_skip(timestamp, frame_rate) {
                return Ok((Vec::new(), false));
            }
        }
        let needs_verification = std::mem::take(&mut self.needs_verification);
        let (payload, keyframe) =
            self.call_encoder(picture, timestamp, frame_rate, force_keyframe)?;
        if keyframe && refresh != Refresh::Idle {
            self.verifier = Some(MaskVerifier::new(self.settings.mask_divisor)?);
        }
        let black_luma = self.settings.display_format.get_black_luma();
        if let Some(verifier) = &mut self.verifier
            && verifier.record_picture(picture, &payload, black_luma)?
            && needs_verification
        {
            self.budget.get_or_insert_default();
            if self.has_exceeded_budget {
                self.raise_min_quantizer(frame_rate)?;
            }
            return self.encode_picture(picture, timestamp, frame_rate, true, Refresh::Keyframe);
        }
        if let Some(mut budget) = self.budget.clone() {
            budget.record_picture(timestamp, payload.len(), self.settings.bitrate_bps);
            if keyframe
                && budget.needs_smaller_picture(frame_rate)
                && self.raise_min_quantizer(frame_rate)?
            {
                return self.encode_picture(
                    picture,
                    timestamp,
                    frame_rate,
                    true,
                    Refresh::Keyframe,
                );
            }
            self.budget = Some(budget);
        }
        Ok((payload, keyframe))
    }

    /// Starts again with the next coarser quantizer and the same budget. Returns false at the coarsest.
    fn raise_min_quantizer(&mut self, frame_rate: f32) -> anyhow::Result<bool> {
        let coarser = COARSE_QUANTIZERS.into_iter().find(|it| *it > self.min_quantizer);
        let Some(min_quantizer) = coarser else { return Ok(false) };
        let budget = self.budget.take();
        *self = Self::with_min_quantizer(self.settings.clone(), frame_rate, min_quantizer)?;
        self.budget = budget;
        Ok(true)
    }

    /// Returns the encoder that succeeds this one after `needs_smaller_size`. If no picture can be
    /// left out to make up for its first keyframes, it has a budget from the start.
    pub fn reduce_size(&self, settings: EncoderSettings, frame_rate: f32) -> anyhow::Result<Self> {
        let mut encoder = Self::new(settings, frame_rate)?;
        let is_slow = self.budget.as_ref().is_some_and(|it| it.needs_smaller_picture(frame_rate));
        encoder.budget = is_slow.then(ByteBudget::default);
        Ok(encoder)
    }

    /// Returns whether a moving mask exceeds the budget even at the coarsest quantizer.
    pub fn needs_smaller_size(&self) -> bool {
        self.has_exceeded_budget && COARSE_QUANTIZERS.last() == Some(&self.min_quantizer)
    }

    fn call_encoder(
        &mut self,
        picture: &Picture,
        timestamp: SessionTimestamp,
        mut frame_rate: f32,
        force_keyframe: bool,
    ) -> anyhow::Result<(Vec<u8>, bool)> {
        assert_eq!(picture.size, self.settings.size);
        let mut source = SSourcePicture {
            iColorFormat: videoFormatI420 as c_int,
            iPicWidth: picture.size.width as c_int,
            iPicHeight: picture.size.height as c_int,
            uiTimeStamp: (timestamp.0 / 1000).cast_signed(),
            ..SSourcePicture::default()
        };
        for (index, plane) in picture.planes.iter().enumerate() {
            source.pData[index] = plane.as_ptr().cast_mut();
            source.iStride[index] = (picture.size.width / SUBSAMPLING[index]) as c_int;
        }
        let (mut frame, mut payload) = (SFrameBSInfo::default(), Vec::new());
        // SAFETY: As in `new`. The planes have the sizes in `source` and are only read. Each layer
        // of `frame` points to `iNalCount` lengths and to that many units, until the next call.
        unsafe {
            call_codec!(self.SetOption(ENCODER_OPTION_FRAME_RATE, (&raw mut frame_rate).cast()));
            if force_keyframe {
                call_codec!(self.ForceIntraFrame(true));
            }
            call_codec!(self.EncodeFrame(&raw const source, &raw mut frame));
            for layer in &frame.sLayerInfo[..frame.iLayerNum as usize] {
                let lengths =
                    (0..layer.iNalCount as usize).map(|index| *layer.pNalLengthInByte.add(index));
                payload.extend(std::slice::from_raw_parts(
                    layer.pBsBuf,
                    lengths.sum::<c_int>() as usize,
                ));
            }
        }
        ensure!(!payload.is_empty(), "the encoder skipped the picture at timestamp={timestamp}");
        Ok((payload, frame.eFrameType == videoFrameTypeIDR))
    }
}

impl Drop for Encoder {
    fn drop(&mut self) {
        // SAFETY: `library` created `codec`, which is not used again.
        unsafe { self.library.WelsDestroySVCEncoder(self.codec) }
    }
}

impl EncoderSettings {
    fn write_parameters(&self, parameters: &mut SEncParamExt, frame_rate: f32) {
        let bitrate_bps = (self.bitrate_bps / 100 * TARGET_PERCENT).min(100_000_000) as c_int;
        parameters.iPicWidth = self.size.width as c_int;
        parameters.iPicHeight = self.size.height as c_int;
        parameters.iTargetBitrate = bitrate_bps;
        parameters.iRCMode = RC_TIMESTAMP_MODE;
        parameters.fMaxFrameRate = frame_rate;
        // A skipped picture would be a gap to subscribers, and a scene change a burst.
        parameters.bEnableFrameSkip = false;
        parameters.bEnableSceneChangeDetect = false;
        parameters.bEnableBackgroundDetection = false;
        parameters.bEnableAdaptiveQuant = false;
        parameters.iComplexityMode = LOW_COMPLEXITY;
        parameters.iEntropyCodingModeFlag = 1;
        parameters.eSpsPpsIdStrategy = CONSTANT_ID;
        let layer = &mut parameters.sSpatialLayers[0];
        (layer.iVideoWidth, layer.iVideoHeight) = (parameters.iPicWidth, parameters.iPicHeight);
        (layer.iSpatialBitrate, layer.fFrameRate) = (bitrate_bps, frame_rate);
        layer.uiProfileIdc = PRO_MAIN;
        if let Some(ratio) = self.display_format.sample_aspect_ratio {
            (layer.bAspectRatioPresent, layer.eAspectRatio) = (true, ASP_EXT_SAR);
            (layer.sAspectRatioExtWidth, layer.sAspectRatioExtHeight) = ratio;
        }
        if let Some(signal_type) = &self.display_format.signal_type {
            layer.bVideoSignalTypePresent = true;
            layer.bFullRange = signal_type.video_full_range_flag;
            if let Some(colors) = &signal_type.colour_description {
                layer.bColorDescriptionPresent = true;
                layer.uiColorPrimaries = colors.colour_primaries;
                layer.uiTransferCharacteristics = colors.transfer_characteristics;
                layer.uiColorMatrix = colors.matrix_coefficients;
            }
        }
    }
}
