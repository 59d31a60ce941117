//! Decodes with the system's libavcodec, which is loaded at run time.
//!
//! The binding relies only on what versions 58 to 63 share: a few functions, and the first fields of
//! `AVFrame` and `AVPacket`. libavcodec returns pictures in presentation order, after a delay that
//! only the end of the stream cuts short. So the binding takes each picture from the allocation
//! callback instead, which gives decode order and no delay.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::ops::RangeInclusive;
use std::ptr::{NonNull, null, null_mut};

use anyhow::{Context, bail, ensure};
use trackmesh_protocol::stage::PictureSize;

use crate::picture::{PictureView, SUBSAMPLING};

pub const MAJOR_VERSIONS: RangeInclusive<u32> = 58..=63;
/// `AV_PIX_FMT_YUV420P` and `AV_PIX_FMT_YUVJ420P`.
const PIXEL_FORMATS: [c_int; 2] = [0, 12];
/// An `AVCodecContext` is larger in every version, and has `get_buffer2` within this size.
const CONTEXT_PREFIX_BYTES: usize = 768;

#[repr(C)]
struct FramePrefix {
    data: [*const u8; 8],
    linesize: [c_int; 8],
    extended_data: *const c_void,
    width: c_int,
    height: c_int,
    nb_samples: c_int,
    format: c_int,
}

#[repr(C)]
struct PacketPrefix {
    buf: *const c_void,
    pts: i64,
    dts: i64,
    data: *mut u8,
}

type Opaque = *mut c_void;
type GetBuffer = unsafe extern "C" fn(Opaque, *mut FramePrefix, c_int) -> c_int;
/// The last parameter is a `va_list`, which is not read.
type LogCallback = unsafe extern "C" fn(Opaque, c_int, *const c_char, Opaque);

/// Defines a struct of function pointers, and `load`, which opens a library and resolves them.
macro_rules! define_functions {
    ($name:ident { $($function:ident: fn($($parameter:ty),*) $(-> $result:ty)?,)* }) => {
        struct $name {
            $($function: unsafe extern "C" fn($($parameter),*) $(-> $result)?,)*
            _library: libloading::Library,
        }

        impl $name {
            fn load(path: &OsStr) -> Result<Self, libloading::Error> {
                // SAFETY: FFmpeg's libraries have no requirements for loading. The signatures are
                // those of its headers, and the struct keeps the library loaded.
                unsafe {
                    let library = libloading::Library::new(path)?;
                    Ok(Self {
                        $($function: *library.get(stringify!($function).as_bytes())?,)*
                        _library: library,
                    })
                }
            }
        }
    };
}

define_functions!(CodecFunctions {
    avcodec_version: fn() -> c_uint,
    avcodec_find_decoder_by_name: fn(*const c_char) -> Opaque,
    avcodec_alloc_context3: fn(Opaque) -> Opaque,
    avcodec_free_context: fn(*mut Opaque),
    avcodec_open2: fn(Opaque, *const c_void, Opaque) -> c_int,
    avcodec_default_get_buffer2: fn(Opaque, *mut FramePrefix, c_int) -> c_int,
    avcodec_send_packet: fn(Opaque, *const PacketPrefix) -> c_int,
    avcodec_receive_frame: fn(Opaque, *mut FramePrefix) -> c_int,
    av_packet_alloc: fn() -> *mut PacketPrefix,
    av_new_packet: fn(*mut PacketPrefix, c_int) -> c_int,
    av_packet_free: fn(*mut *mut PacketPrefix),
});

define_functions!(UtilityFunctions {
    av_frame_alloc: fn() -> *mut FramePrefix,
    av_frame_clone: fn(*const FramePrefix) -> *mut FramePrefix,
    av_frame_free: fn(*mut *mut FramePrefix),
    av_opt_set: fn(Opaque, *const c_char, *const c_char, c_int) -> c_int,
    av_log_set_callback: fn(LogCallback),
});

pub struct Library {
    codec: CodecFunctions,
    utility: UtilityFunctions,
    pub major_version: u32,
}

/// Returns the name of a library in the platform's convention, such as `libavcodec.so.59`.
pub fn format_file_name(name: &str, major_version: u32) -> String {
    match std::env::consts::OS {
        "windows" => format!("{name}-{major_version}.dll"),
        "macos" => format!("lib{name}.{major_version}.dylib"),
        _ => format!("lib{name}.so.{major_version}"),
    }
}

impl Library {
    /// The library stays loaded until the process ends.
    pub fn load(path: &OsStr) -> anyhow::Result<&'static Self> {
        let codec = CodecFunctions::load(path)?;
        // SAFETY: The function returns a constant.
        let major_version = unsafe { (codec.avcodec_version)() } >> 16;
        ensure!(
            MAJOR_VERSIONS.contains(&major_version),
            "major_version={major_version} is not in {MAJOR_VERSIONS:?}"
        );
        // libavcodec has already loaded this one.
        let utility =
            UtilityFunctions::load(format_file_name("avutil", major_version - 2).as_ref())?;
        // SAFETY: The callback may be called on any thread.
        unsafe { (utility.av_log_set_callback)(record_concealment) };
        Ok(Box::leak(Box::new(Self { codec, utility, major_version })))
    }
}

// A decoder has no threads of its own, so its callbacks run inside `decode_picture`.
thread_local! {
    static CALLING_LIBRARY: Cell<Option<&'static Library>> = const { Cell::new(None) };
    static ALLOCATED_FRAME: Cell<Option<Frame>> = const { Cell::new(None) };
    static HAS_CONCEALED: Cell<bool> = const { Cell::new(false) };
}

/// Only the log reports missing slices in the same way in every version.
unsafe extern "C" fn record_concealment(_: Opaque, _: c_int, format: *const c_char, _: Opaque) {
    // SAFETY: `format` is a C string.
    if unsafe { CStr::from_ptr(format) }.to_bytes().starts_with(b"concealing") {
        HAS_CONCEALED.set(true);
    }
}

unsafe extern "C" fn allocate_frame(
    context: Opaque,
    frame: *mut FramePrefix,
    flags: c_int,
) -> c_int {
    let Some(library) = CALLING_LIBRARY.get() else { return -1 };
    // SAFETY: The arguments are those of `get_buffer2`, and the clone has its own references.
    unsafe {
        let status = (library.codec.avcodec_default_get_buffer2)(context, frame, flags);
        let clone = if status < 0 { null_mut() } else { (library.utility.av_frame_clone)(frame) };
        ALLOCATED_FRAME.set(NonNull::new(clone).map(|pointer| Frame { library, pointer }));
        status
    }
}

/// A reference to a picture's buffers.
pub struct Frame {
    library: &'static Library,
    pointer: NonNull<FramePrefix>,
}

// SAFETY: The buffers have atomic reference counts, and a decoded picture is only read.
unsafe impl Send for Frame {}

impl Frame {
    /// Returns the picture at its coded size, without cropping.
    pub fn get_view(&self) -> PictureView<'_> {
        // SAFETY: `decode_picture` has checked the format, in which each plane has that many rows
        // of `linesize` bytes. The decoder has finished writing them.
        unsafe {
            let frame = self.pointer.as_ref();
            let size = PictureSize { width: frame.width as u32, height: frame.height as u32 };
            let strides = [0, 1, 2].map(|index| frame.linesize[index] as usize);
            let planes = [0, 1, 2].map(|index| {
                let row_count = (size.height / SUBSAMPLING[index]) as usize;
                std::slice::from_raw_parts(frame.data[index], row_count * strides[index])
            });
            PictureView { size, planes, strides }
        }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        // SAFETY: `library` allocated the frame, which is not used again.
        unsafe { (self.library.utility.av_frame_free)(&mut self.pointer.as_ptr()) }
    }
}

pub struct Decoder {
    library: &'static Library,
    context: Opaque,
}

impl Decoder {
    pub fn new(library: &'static Library) -> anyhow::Result<Self> {
        let Library { codec, utility, .. } = library;
        // SAFETY: Each pointer is checked before its use. The search reads aligned words inside the
        // context, which is zeroed at allocation, and the word that it replaces is `get_buffer2`.
        unsafe {
            let h264 = (codec.avcodec_find_decoder_by_name)(c"h264".as_ptr());
            ensure!(!h264.is_null(), "libavcodec was built without its H.264 decoder");
            let decoder = Self { library, context: (codec.avcodec_alloc_context3)(h264) };
            ensure!(!decoder.context.is_null(), "cannot allocate a libavcodec context");
            for (name, value) in [(c"threads", c"1"), (c"err_detect", c"explode")] {
                let status =
                    (utility.av_opt_set)(decoder.context, name.as_ptr(), value.as_ptr(), 0);
                ensure!(status == 0, "libavcodec refuses option={name:?}: status={status}");
            }
            // The field's offset differs between versions, but its initial value identifies it.
            let field = (0..CONTEXT_PREFIX_BYTES / size_of::<usize>())
                .map(|index| decoder.context.cast::<usize>().add(index))
                .find(|field| field.read() == codec.avcodec_default_get_buffer2 as usize)
                .context("libavcodec's context has no get_buffer2")?;
            field.cast::<GetBuffer>().write(allocate_frame);
            let status = (codec.avcodec_open2)(decoder.context, null(), null_mut());
            ensure!(status == 0, "cannot open libavcodec's decoder: status={status}");
            Ok(decoder)
        }
    }

    /// `access_unit` must be one frame in Annex B.
    pub fn decode_picture(&mut self, access_unit: &[u8]) -> anyhow::Result<Frame> {
        let Library { codec, utility, .. } = self.library;
        let length = c_int::try_from(access_unit.len())?;
        CALLING_LIBRARY.set(Some(self.library));
        // SAFETY: `av_new_packet` allocates `length` bytes and the padding. The packet and the
        // output frame are checked before their use, and freed once.
        let status = unsafe {
            let (mut packet, mut output) = ((codec.av_packet_alloc)(), (utility.av_frame_alloc)());
            let mut status = -1;
            if !packet.is_null() && !output.is_null() && (codec.av_new_packet)(packet, length) == 0
            {
                (*packet).data.copy_from(access_unit.as_ptr(), access_unit.len());
                status = (codec.avcodec_send_packet)(self.context, packet);
                while (codec.avcodec_receive_frame)(self.context, output) == 0 {}
            }
            (codec.av_packet_free)(&raw mut packet);
            (utility.av_frame_free)(&raw mut output);
            status
        };
        let (frame, has_concealed) = (ALLOCATED_FRAME.take(), HAS_CONCEALED.take());
        ensure!(!has_concealed, "libavcodec found missing macroblocks");
        let Some(frame) = frame.filter(|_| status == 0) else {
            bail!("libavcodec decoded no picture: status={status}");
        };
        // SAFETY: `frame` owns the pointer.
        let format = unsafe { frame.pointer.as_ref() }.format;
        ensure!(PIXEL_FORMATS.contains(&format), "libavcodec returned pixel_format={format}");
        Ok(frame)
    }
}

impl Drop for Decoder {
    fn drop(&mut self) {
        // SAFETY: `library` allocated `context`, which is not used again.
        unsafe { (self.library.codec.avcodec_free_context)(&raw mut self.context) }
    }
}
