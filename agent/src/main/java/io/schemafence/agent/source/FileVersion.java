package io.schemafence.agent.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The attributes that change when a file is rewritten or its name is used again. The device number is left out because
 * it can change at a reboot, and the change time because a foreign snapshot's hard link updates it.
 */
public record FileVersion(long size, long inode, long modifiedNanos) {
    public static FileVersion read(Path path) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(path, "unix:size,ino,lastModifiedTime");
        return new FileVersion(
                (Long) requireNonNull(attributes.get("size")),
                (Long) requireNonNull(attributes.get("ino")),
                ((FileTime) requireNonNull(attributes.get("lastModifiedTime"))).to(TimeUnit.NANOSECONDS));
    }
}
