//! The kernel's state of a TCP connection.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

/// Returns the time since data last arrived on `socket`, whether or not this process was running then.
pub fn get_last_data_age(socket: RawFd) -> io::Result<Duration> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let pointer = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `pointer`.
    if unsafe {
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &mut length,
        )
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    Ok(Duration::from_millis(info.tcpi_last_data_recv.into()))
}

/// Returns whether the kernel holds data of `socket` that this process has not read.
pub fn has_unread_data(socket: RawFd) -> io::Result<bool> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: `FIONREAD` writes one `c_int`.
    if unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut byte_count) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(byte_count > 0)
}

/// Returns how many of the bytes written to `socket` the other side's TCP has not acknowledged.
pub fn count_unacknowledged_bytes(socket: RawFd) -> io::Result<u64> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: `SIOCOUTQ`, which has the number of `TIOCOUTQ`, writes one `c_int`.
    if unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut byte_count) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(byte_count as u64)
}
