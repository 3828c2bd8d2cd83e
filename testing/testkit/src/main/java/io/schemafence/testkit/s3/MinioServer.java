package io.schemafence.testkit.s3;

import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** MinIO from the PATH. It syncs its files, so benchmarks use it. The fixed credentials are its root user's. */
public final class MinioServer extends S3Server {
    /** The name of the server's only key for SSE-KMS. */
    public static final String KMS_KEY_ID = "backups-key";

    public MinioServer(Path directory, String address) {
        super("MinIO", directory, address);
    }

    /** Runs {@code mc arguments} as the root user, with this server under the alias {@code test}, and returns its output. */
    public String runClient(List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                "mc", "--quiet", "--config-dir", getDirectory().resolve("mc").toString()));
        command.addAll(arguments);
        String url =
                "http://" + ACCESS_KEY + ":" + SECRET_KEY + "@" + getEndpoint().getAuthority();
        return CommandResult.runCommand(command, Map.of("MC_HOST_test", url), Polling.TIMEOUT)
                .requireSuccess()
                .stdout();
    }

    /** Frees the disk space of deleted objects, which MinIO would keep for minutes. */
    public void emptyTrash() {
        Path trash = getBucketDirectory().resolveSibling(".minio.sys/tmp/.trash");
        // MinIO may delete the same files concurrently, which rm tolerates.
        CommandResult.runCommand(List.of("sh", "-c", "rm -rf \"$0\"/*", trash.toString()), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
    }

    @Override
    protected List<String> prepareCommand() throws IOException {
        return List.of(
                "minio",
                "server",
                "--quiet",
                "--address",
                getEndpoint().getAuthority(),
                "--certs-dir",
                getDirectory().resolve("certs").toString(),
                createDataDirectory().toString());
    }

    @Override
    protected Map<String, String> getEnvironment() {
        return Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_KMS_SECRET_KEY",
                KMS_KEY_ID + ":" + Base64.getEncoder().encodeToString(new byte[32]),
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off");
    }
}
