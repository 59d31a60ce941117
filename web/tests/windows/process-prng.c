// The one function of bcryptprimitives.dll that Rust needs. Windows 10 has it, and Wine 8.0 does not.
#include <windows.h>

#include <ntsecapi.h>

__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE data, SIZE_T size) {
  return RtlGenRandom(data, size);
}
