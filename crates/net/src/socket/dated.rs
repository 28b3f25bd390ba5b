//! Reads datagrams with the times at which the kernel had them. Linux only.
//!
//! noq-udp can decode such a time, but has room for only 96 bytes of control messages. A joined run
//! needs up to 120, and the kernel would cut off its ECN mark.
#![allow(
    unsafe_code,
    reason = "no safe wrapper reads a batch with this much room, and allocates nothing"
)]

use std::{
    io::{self, IoSliceMut},
    mem::{MaybeUninit, zeroed},
    net::Ipv4Addr,
    os::fd::AsRawFd,
    ptr::null_mut,
    time::Duration,
};

use libc::{c_int, cmsghdr, in_pktinfo, in6_pktinfo, mmsghdr, msghdr, timespec};
use noq_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta};
use socket2::{SockAddr, SockAddrStorage, SockRef};

/// A datagram's time, the length of each in its run, its destination, and its ECN mark.
type Controls = [u64; 16];

/// Has the kernel note when each datagram arrives. If it will not, they have no times.
pub(super) fn ask_for_times(socket: &SockRef) {
    let (on, len): (c_int, _) = (1, size_of::<c_int>() as _);
    let (fd, value) = (socket.as_raw_fd(), (&raw const on).cast());
    // SAFETY: the call reads one `c_int`, which outlives it.
    unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, value, len) };
}

/// As [`noq_udp::UdpSocketState::recv`], for a socket that it has set up.
pub(super) fn recv(
    socket: &SockRef,
    parts: &mut [IoSliceMut; BATCH_SIZE],
    metas: &mut [RecvMeta; BATCH_SIZE],
) -> io::Result<usize> {
    let mut senders: [_; BATCH_SIZE] = std::array::from_fn(|_| SockAddrStorage::zeroed());
    let mut controls = [MaybeUninit::<Controls>::uninit(); BATCH_SIZE];
    // SAFETY: these are numbers and pointers, and may all be zero.
    let mut headers: [mmsghdr; BATCH_SIZE] = unsafe { zeroed() };
    let rooms = parts.iter_mut().zip(&mut senders).zip(&mut controls);
    for (mmsghdr { msg_hdr: header, .. }, ((part, sender), control)) in
        headers.iter_mut().zip(rooms)
    {
        // The standard library promises that an `IoSliceMut` is an `iovec`.
        (header.msg_iov, header.msg_iovlen) = (std::ptr::from_mut(part).cast(), 1);
        (header.msg_namelen, header.msg_name) =
            (sender.size_of(), std::ptr::from_mut(sender).cast());
        header.msg_control = control.as_mut_ptr().cast();
        header.msg_controllen = size_of::<Controls>() as _;
    }
    let (fd, all) = (socket.as_raw_fd(), headers.as_mut_ptr());
    // SAFETY: each header points to buffers of the lengths that it gives, which outlive the call.
    let count = unsafe { libc::recvmmsg(fd, all, BATCH_SIZE as _, 0, null_mut()) };
    let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
    for ((header, sender), meta) in headers.iter().zip(senders).zip(metas).take(count) {
        // SAFETY: the kernel has written an address of that length.
        let sender = unsafe { SockAddr::new(sender, header.msg_hdr.msg_namelen) };
        *meta = RecvMeta::default();
        meta.addr = sender.as_socket().ok_or(io::ErrorKind::InvalidData)?;
        (meta.len, meta.stride) = (header.msg_len as usize, header.msg_len as usize);
        // SAFETY: the kernel has written the control messages, and set their length.
        unsafe { decode(&header.msg_hdr, meta) };
    }
    Ok(count)
}

/// # Safety
/// The header's control messages must be as the kernel wrote them.
unsafe fn decode(header: &msghdr, meta: &mut RecvMeta) {
    // SAFETY: these calls stay within the control messages, and each kind is read as the kernel writes it.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(header);
        while !next.is_null() {
            match ((*next).cmsg_level, (*next).cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let since_1970 = |it: timespec| Duration::new(it.tv_sec as _, it.tv_nsec as _);
                    meta.timestamp = value(next).map(since_1970);
                }
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    meta.stride = value(next).map_or(meta.len, |it: c_int| it as usize);
                }
                (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                    let ip = |it: in_pktinfo| Ipv4Addr::from(it.ipi_addr.s_addr.to_ne_bytes());
                    meta.dst_ip = value(next).map(ip).map(Into::into);
                }
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                    meta.dst_ip = value(next).map(|it: in6_pktinfo| it.ipi6_addr.s6_addr.into());
                }
                (libc::IPPROTO_IP, libc::IP_TOS) => {
                    meta.ecn = value(next).and_then(EcnCodepoint::from_bits);
                }
                (libc::IPPROTO_IPV6, libc::IPV6_TCLASS) => {
                    meta.ecn = value(next).and_then(|it: c_int| EcnCodepoint::from_bits(it as u8));
                }
                _ => {}
            }
            next = libc::CMSG_NXTHDR(header, next);
        }
    }
}

/// `None` if the message was cut short.
///
/// # Safety
/// The message must be as the kernel wrote it, and of a kind that holds a `T`.
unsafe fn value<T>(message: *const cmsghdr) -> Option<T> {
    // SAFETY: the message is long enough for the read.
    unsafe {
        let is_whole = (*message).cmsg_len as u64 >= libc::CMSG_LEN(size_of::<T>() as _).into();
        is_whole.then(|| libc::CMSG_DATA(message).cast::<T>().read_unaligned())
    }
}
