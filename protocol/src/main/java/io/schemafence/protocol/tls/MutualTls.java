package io.schemafence.protocol.tls;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.ChannelCredentials;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * TLS credentials that follow their files, so that a renewed certificate takes effect without a restart.
 *
 * <p>Certificates name a role, not an address, because nodes change their addresses. A client selects the role that it expects with {@code overrideAuthority}. Only a manager's certificate permits client authentication, so one node's key cannot command another node's agent.
 */
public final class MutualTls implements AutoCloseable {
    /** The DNS name in every agent's certificate. */
    public static final String AGENT_NAME = "agent.schemafence.internal";

    /** The DNS name in every manager's certificate. */
    public static final String MANAGER_NAME = "manager.schemafence.internal";

    /** The shortest interval that gRPC permits. */
    private static final long RELOAD_INTERVAL_MINUTES = 1;

    private final ScheduledExecutorService reloadExecutor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("tls-reload")
                    .setDaemon(true)
                    .build());
    private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
    private final AdvancedTlsX509TrustManager clientTrustManager;
    private final AdvancedTlsX509TrustManager serverTrustManager;

    private MutualTls(TlsFiles files) throws IOException, GeneralSecurityException {
        clientTrustManager = AdvancedTlsX509TrustManager.newBuilder()
                .setVerification(AdvancedTlsX509TrustManager.Verification.CERTIFICATE_ONLY_VERIFICATION)
                .build();
        serverTrustManager = AdvancedTlsX509TrustManager.newBuilder().build();
        keyManager.updateIdentityCredentials(
                files.certificate().toFile(),
                files.privateKey().toFile(),
                RELOAD_INTERVAL_MINUTES,
                TimeUnit.MINUTES,
                reloadExecutor);
        for (AdvancedTlsX509TrustManager manager : List.of(clientTrustManager, serverTrustManager)) {
            manager.updateTrustCredentials(
                    files.trustedCertificates().toFile(), RELOAD_INTERVAL_MINUTES, TimeUnit.MINUTES, reloadExecutor);
        }
    }

    /** Reads {@code files}, and throws {@link IllegalArgumentException} if one is unreadable or invalid. */
    public static MutualTls load(TlsFiles files) {
        for (Path file : List.of(files.certificate(), files.privateKey(), files.trustedCertificates())) {
            if (!Files.isReadable(file)) {
                throw new InvalidInputException("TLS file " + file + " does not exist or is not readable");
            }
        }
        try {
            return new MutualTls(files);
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidInputException("cannot load " + files + ": " + e.getMessage(), e);
        }
    }

    /** Returns credentials for a server that refuses clients without a trusted client certificate. */
    public ServerCredentials createServerCredentials() {
        return createServerCredentials(clientTrustManager);
    }

    /** Returns credentials for a server that accepts only the agents of this installation, and no manager. */
    public ServerCredentials createPeerServerCredentials() {
        return createServerCredentials(new AgentTrustManager(clientTrustManager));
    }

    private ServerCredentials createServerCredentials(TrustManager trustManager) {
        return TlsServerCredentials.newBuilder()
                .keyManager(keyManager)
                .trustManager(trustManager)
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
    }

    /** Returns credentials for a channel that checks the server's certificate against the channel's authority. */
    public ChannelCredentials createChannelCredentials() {
        return TlsChannelCredentials.newBuilder()
                .keyManager(keyManager)
                .trustManager(serverTrustManager)
                .build();
    }

    /** Returns when the certificate expires that a new connection would get. */
    public Instant getCertificateExpiry() {
        return keyManager
                .getCertificateChain(keyManager.chooseServerAlias(null, null, null))[0]
                .getNotAfter()
                .toInstant();
    }

    /** Returns a context for an HTTPS server. */
    public SSLContext createSslContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {keyManager}, new TrustManager[] {clientTrustManager}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create a TLS context", e);
        }
    }

    @Override
    public void close() {
        reloadExecutor.shutdownNow();
    }
}
