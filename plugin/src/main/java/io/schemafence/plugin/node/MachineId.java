package io.schemafence.plugin.node;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;

/** Distinguishes a node from a copy of it that has the same IP address. */
final class MachineId {
    /** The value of Linux's {@code addr_assign_type} for a MAC address that the device itself reports. */
    private static final String PERMANENT_ADDRESS_TYPE = "0";

    private MachineId() {}

    /**
     * Returns a hash that survives restarts and reboots. A copy of the files changes the inode number of {@code
     * fingerprintFile}, and a copy of the block device normally runs behind another MAC address.
     */
    static String computeId(Path fingerprintFile, InetAddress listenAddress) throws IOException {
        return Hashing.sha256()
                .newHasher()
                .putLong((Long) Files.getAttribute(fingerprintFile, "unix:ino"))
                .putUnencodedChars(readPermanentMacAddress(listenAddress))
                .hash()
                .toString()
                .substring(0, 16);
    }

    /** Returns an empty string for a virtual interface, such as a container's, whose address can change at every start. */
    private static String readPermanentMacAddress(InetAddress listenAddress) throws IOException {
        NetworkInterface device = NetworkInterface.getByInetAddress(listenAddress);
        if (device == null) {
            return "";
        }
        Path typeFile = Path.of("/sys/class/net", device.getName(), "addr_assign_type");
        return Files.isReadable(typeFile) && Files.readString(typeFile).strip().equals(PERMANENT_ADDRESS_TYPE)
                ? Files.readString(typeFile.resolveSibling("address")).strip()
                : "";
    }
}
