package io.schemafence.testkit.s3;

import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.LogbackFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** S3Proxy in a child JVM. It needs only the Maven build, and does not sync its files. */
public final class S3ProxyServer extends S3Server {
    public S3ProxyServer(Path directory, String address) {
        super("S3Proxy", directory, address);
    }

    @Override
    protected List<String> prepareCommand() throws IOException {
        Path properties = Files.write(
                getDirectory().resolve("s3proxy.conf"),
                List.of(
                        "s3proxy.endpoint=" + getEndpoint(),
                        "s3proxy.authorization=aws-v2-or-v4",
                        "s3proxy.identity=" + ACCESS_KEY,
                        "s3proxy.credential=" + SECRET_KEY,
                        "jclouds.provider=filesystem",
                        "jclouds.filesystem.basedir=" + createDataDirectory()));
        List<String> command = new ArrayList<>(List.of(Installation.getJavaExecutable(), "-Xmx512m"));
        command.addAll(JvmProfile.LIGHT.getFlags());
        command.addAll(List.of(
                "-Dlogback.configurationFile=" + LogbackFile.writeConfiguration(getDirectory()),
                "-cp",
                Installation.getCurrent().getClasspath("s3proxy"),
                "org.gaul.s3proxy.Main",
                "--properties",
                properties.toString()));
        return command;
    }
}
