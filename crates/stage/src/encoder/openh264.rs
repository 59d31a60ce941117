//! Calls OpenH264 with a given quantizer for each picture.
//!
//! The `openh264` crate's safe encoder can neither use CABAC nor set the quantizer, so this module
//! calls the C interface.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr::null_mut;

use anyhow::ensure;
use openh264::OpenH264API;
use openh264_sys2::{
    API, ASP_EXT_SAR, CONSTANT_ID, ENCODER_OPTION_SVC_ENCODE_PARAM_EXT, ENCODER_OPTION_TRACE_LEVEL,
    ISVCEncoder, LOW_COMPLEXITY, PRO_MAIN, RC_OFF_MODE, SEncParamExt, SFrameBSInfo,
    SM_FIXEDSLCNUM_SLICE, SSourcePicture, VIDEO_CODING_LAYER, WELS_LOG_QUIET, videoFormatI420,
    videoFrameTypeIDR,
};
use trackmesh_protocol::time::SessionTimestamp;

use super::EncoderSettings;
use super::rate_control::MAX_FRAME_RATE;
use crate::picture::PictureView;

/// Only selects the level. OpenH264 refuses more.
const MAX_DECLARED_BITRATE_BPS: u64 = 100_000_000;
/// A picture with this many pixels is encoded as `SLICE_COUNT` slices in parallel.
const MIN_SLICED_PIXEL_COUNT: u32 = 960 * 540;
const SLICE_COUNT: u16 = 2;

pub struct Codec {
    library: OpenH264API,
    encoder: *mut ISVCEncoder,
    settings: EncoderSettings,
    parameters: Box<SEncParamExt>,
}

// SAFETY: An encoder has no thread-local state, and `&mut self` serializes its calls.
unsafe impl Send for Codec {}

/// Calls a method of `codec.encoder`, and returns its status.
macro_rules! call_method {
    ($codec:ident.$method:ident($($argument:expr),*)) => {
        (**$codec.encoder).$method.expect("OpenH264 defines every method")($codec.encoder, $($argument),*)
    };
}

/// Like `call_method`, but returns an error unless the status is 0.
macro_rules! try_method {
    ($codec:ident.$method:ident $arguments:tt) => {{
        let (status, size) = (call_method!($codec.$method $arguments), $codec.settings.size);
        ensure!(status == 0, "{} failed with status={status} for size={size}", stringify!($method));
    }};
}

#[cfg(feature = "cisco")]
pub fn load_library() -> anyhow::Result<OpenH264API> {
    use anyhow::Context;

    const VARIABLE: &str = "TRACKMESH_OPENH264_LIBRARY";
    let path = std::env::var_os(VARIABLE)
        .with_context(|| format!("{VARIABLE} must be the path of Cisco's OpenH264 2.6.0"))?;
    OpenH264API::from_blob_path(&path).with_context(|| format!("cannot load {VARIABLE}={path:?}"))
}

#[cfg(not(feature = "cisco"))]
pub fn load_library() -> anyhow::Result<OpenH264API> {
    Ok(OpenH264API::from_source())
}

impl Codec {
    pub fn new(settings: EncoderSettings) -> anyhow::Result<Self> {
        let (library, mut encoder) = (load_library()?, null_mut());
        // SAFETY: The function only writes to `encoder`.
        let status = unsafe { library.WelsCreateSVCEncoder(&raw mut encoder) };
        ensure!(status == 0 && !encoder.is_null(), "cannot create an encoder: status={status}");
        let mut codec = Self { library, encoder, settings, parameters: Box::default() };
        let mut log_level = WELS_LOG_QUIET;
        // SAFETY: `encoder` is valid until `drop`, and each pointer has the type that its method
        // expects and outlives the call.
        unsafe {
            try_method!(codec.SetOption(ENCODER_OPTION_TRACE_LEVEL, (&raw mut log_level).cast()));
            try_method!(codec.GetDefaultParams(&raw mut *codec.parameters));
            write_parameters(&settings, &mut codec.parameters);
            try_method!(codec.InitializeExt(&raw const *codec.parameters));
        }
        Ok(codec)
    }

    /// Returns an access unit that has the NAL units `messages` before its slices, or `None` if it
    /// overflows the codec's buffer. The first picture, and the one after `None`, must be a keyframe.
    pub fn encode_picture(
        &mut self,
        picture: PictureView,
        timestamp: SessionTimestamp,
        quantizer: u8,
        is_keyframe: bool,
        mut messages: &[u8],
    ) -> anyhow::Result<Option<Vec<u8>>> {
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
            source.iStride[index] = picture.strides[index] as c_int;
        }
        self.parameters.sSpatialLayers[0].iDLayerQp = quantizer.into();
        let (mut frame, mut payload) = (SFrameBSInfo::default(), Vec::new());
        // SAFETY: As in `new`. The planes have the sizes in `source` and are only read. Each layer
        // of `frame` points to `iNalCount` lengths and to that many units, until the next call.
        unsafe {
            let parameters = (&raw mut *self.parameters).cast();
            try_method!(self.SetOption(ENCODER_OPTION_SVC_ENCODE_PARAM_EXT, parameters));
            if is_keyframe {
                try_method!(self.ForceIntraFrame(true));
            }
            if call_method!(self.EncodeFrame(&raw const source, &raw mut frame)) != 0 {
                // The encoder has released its state.
                *self = Self::new(self.settings)?;
                return Ok(None);
            }
            for layer in &frame.sLayerInfo[..frame.iLayerNum as usize] {
                if layer.uiLayerType == VIDEO_CODING_LAYER as u8 {
                    payload.extend(std::mem::take(&mut messages));
                }
                let lengths =
                    (0..layer.iNalCount as usize).map(|index| *layer.pNalLengthInByte.add(index));
                let length = lengths.sum::<c_int>() as usize;
                payload.extend(std::slice::from_raw_parts(layer.pBsBuf, length));
            }
        }
        let frame_type = frame.eFrameType;
        ensure!(
            !payload.is_empty() && (frame_type == videoFrameTypeIDR) == is_keyframe,
            "the encoder returned frame_type={frame_type} for is_keyframe={is_keyframe}"
        );
        Ok(Some(payload))
    }
}

impl Drop for Codec {
    fn drop(&mut self) {
        // SAFETY: `library` created `encoder`, which is not used again.
        unsafe { self.library.WelsDestroySVCEncoder(self.encoder) }
    }
}

fn write_parameters(settings: &EncoderSettings, parameters: &mut SEncParamExt) {
    // Without the codec's rate control, these two only select the level.
    let bitrate_bps = settings.bitrate_bps.clamp(1, MAX_DECLARED_BITRATE_BPS) as c_int;
    let frame_rate = MAX_FRAME_RATE as f32;
    parameters.iPicWidth = settings.size.width as c_int;
    parameters.iPicHeight = settings.size.height as c_int;
    (parameters.iTargetBitrate, parameters.fMaxFrameRate) = (bitrate_bps, frame_rate);
    parameters.iRCMode = RC_OFF_MODE;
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
    if settings.size.width * settings.size.height >= MIN_SLICED_PIXEL_COUNT {
        (parameters.iMultipleThreadIdc, parameters.bUseLoadBalancing) = (SLICE_COUNT, false);
        layer.sSliceArgument.uiSliceMode = SM_FIXEDSLCNUM_SLICE;
        layer.sSliceArgument.uiSliceNum = SLICE_COUNT.into();
    }
    if let Some(ratio) = settings.format.sample_aspect_ratio {
        (layer.bAspectRatioPresent, layer.eAspectRatio) = (true, ASP_EXT_SAR);
        (layer.sAspectRatioExtWidth, layer.sAspectRatioExtHeight) = ratio;
    }
    layer.bFullRange = settings.format.is_full_range;
    layer.bColorDescriptionPresent = settings.format.has_colors();
    layer.bVideoSignalTypePresent = layer.bFullRange || layer.bColorDescriptionPresent;
    [layer.uiColorPrimaries, layer.uiTransferCharacteristics, layer.uiColorMatrix] =
        settings.format.colors;
}
