package io.schemafence.manager.certificate;

import static io.schemafence.manager.certificate.CertificateAuthority.DEFAULT_VALIDITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
    /** The server has no service, so a call that passes the handshake ends with this code. */
    private static final Status.Code ACCEPTED = Status.Code.UNIMPLEMENTED;

    @TempDir
    Path directory;

    private CertificateAuthority authority;
    private TlsFiles agentFiles;
    private TlsFiles managerFiles;
    private MutualTls serverTls;
    private Server server;

    @BeforeEach
    void startServer() throws IOException {
        authority = CertificateAuthority.create(directory);
        agentFiles = authority.issueAgentCertificate(directory, DEFAULT_VALIDITY);
        managerFiles = authority.issueManagerCertificate(directory, List.of("127.0.0.1"), DEFAULT_VALIDITY);
        serverTls = MutualTls.load(agentFiles);
        server = NettyServerBuilder.forAddress(
                        new InetSocketAddress("127.0.0.1", 0), serverTls.createServerCredentials())
                .build()
                .start();
    }

    @AfterEach
    void stopServer() {
        server.shutdownNow();
        serverTls.close();
    }

    @Test
    void acceptsManagerCertificate() {
        assertThat(callServer(managerFiles, MutualTls.AGENT_NAME)).isEqualTo(ACCEPTED);
    }

    @Test
    void refusesAgentCertificateAsClient() {
        assertThat(callServer(agentFiles, MutualTls.AGENT_NAME)).isNotEqualTo(ACCEPTED);
    }

    @Test
    void refusesServerWithAnotherRole() {
        assertThat(callServer(managerFiles, MutualTls.MANAGER_NAME)).isNotEqualTo(ACCEPTED);
    }

    @Test
    void refusesClientWithoutCertificate() throws IOException {
        ChannelCredentials anonymous = TlsChannelCredentials.newBuilder()
                .trustManager(agentFiles.trustedCertificates().toFile())
                .build();
        assertThat(callServer(anonymous, MutualTls.AGENT_NAME)).isNotEqualTo(ACCEPTED);
    }

    @Test
    void refusesCertificateOfAnotherAuthority() throws IOException {
        Path otherDirectory = directory.resolve("other");
        TlsFiles other = CertificateAuthority.create(otherDirectory)
                .issueManagerCertificate(otherDirectory, List.of(), DEFAULT_VALIDITY);
        TlsFiles files = new TlsFiles(other.certificate(), other.privateKey(), agentFiles.trustedCertificates());
        assertThat(callServer(files, MutualTls.AGENT_NAME)).isNotEqualTo(ACCEPTED);
    }

    @Test
    void renewsCertificateWithTheSamePrivateKey() throws IOException {
        String key = Files.readString(managerFiles.privateKey());
        String certificate = Files.readString(managerFiles.certificate());
        authority.issueManagerCertificate(directory, List.of(), Duration.ofDays(1));
        assertThat(managerFiles.privateKey()).hasContent(key);
        assertThat(Files.readString(managerFiles.certificate())).isNotEqualTo(certificate);
        assertThat(Files.getPosixFilePermissions(managerFiles.privateKey()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(callServer(managerFiles, MutualTls.AGENT_NAME)).isEqualTo(ACCEPTED);
    }

    @Test
    void refusesToOverwriteAuthority() {
        assertThatThrownBy(() -> CertificateAuthority.create(directory)).isInstanceOf(FileAlreadyExistsException.class);
    }

    private Status.Code callServer(TlsFiles files, String serverName) {
        try (MutualTls tls = MutualTls.load(files)) {
            return callServer(tls.createChannelCredentials(), serverName);
        }
    }

    private Status.Code callServer(ChannelCredentials credentials, String serverName) {
        ManagedChannel channel = Grpc.newChannelBuilderForAddress("127.0.0.1", server.getPort(), credentials)
                .overrideAuthority(serverName)
                .build();
        var marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
        var method = MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("absent/Method")
                .build();
        Throwable failure = catchThrowable(
                () -> ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, Empty.getDefaultInstance()));
        channel.shutdownNow();
        return Status.fromThrowable(failure).getCode();
    }
}
