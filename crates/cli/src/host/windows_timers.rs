//! Windows rounds a timeout up to 15.6 ms by default, which is too coarse for pacing.
#![expect(unsafe_code, reason = "two Win32 calls have no safe binding")]

use windows_sys::Win32::Media::timeBeginPeriod;
use windows_sys::Win32::System::Threading::{
    GetCurrentProcess, PROCESS_POWER_THROTTLING_CURRENT_VERSION,
    PROCESS_POWER_THROTTLING_IGNORE_TIMER_RESOLUTION, PROCESS_POWER_THROTTLING_STATE,
    ProcessPowerThrottling, SetProcessInformation,
};

/// Requests a resolution of 1 ms until the process ends, also while its window is hidden.
pub fn raise_timer_resolution() {
    let state = PROCESS_POWER_THROTTLING_STATE {
        Version: PROCESS_POWER_THROTTLING_CURRENT_VERSION,
        ControlMask: PROCESS_POWER_THROTTLING_IGNORE_TIMER_RESOLUTION,
        StateMask: 0,
    };
    // SAFETY: `state` has the type and size that its information class requires.
    unsafe {
        timeBeginPeriod(1);
        // Fails before Windows 11, which is the first to throttle hidden windows.
        let (pointer, size) = ((&raw const state).cast(), size_of_val(&state) as u32);
        SetProcessInformation(GetCurrentProcess(), ProcessPowerThrottling, pointer, size);
    }
}
