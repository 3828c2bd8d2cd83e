package io.schemafence.cli.startup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.client.ManagerTls;
import io.schemafence.cli.command.Session;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.manager.api.ApiSettings;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.repository.catalog.CatalogCodec;
import java.io.IOException;
import java.io.StringReader;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.time.format.DateTimeFormatter;
import java.util.Calendar;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;

/**
 * Initializes the classes that a request needs on other cores, while the main thread parses the arguments. A command
 * works the same without it.
 */
public final class Preloader {
    private Preloader() {}

    /** Also runs {@code connectToManager}. The command reports its failure if it needs the connection. */
    public static void preloadManagerClient(Callable<Object> connectToManager) {
        startTask(Preloader::createClientHello);
        startTask(connectToManager);
        startTask(Preloader::readNetworkSettings);
        startTask(Preloader::generateSignatureKey);
        startTask(Preloader::encryptWithAgreedKey);
        startTask(Preloader::parseDocuments);
    }

    /** Also opens the configured repository, for a command that reads it. */
    public static void preloadRepository(Session session, Supplier<Path> configFile) {
        startTask(() -> openRepository(session, configFile.get()));
        startTask(Executors.callable(CatalogCodec::prepareDecoders));
        startTask(Executors.callable(ApiJson::prepareBackupCodecs));
        startTask(Preloader::parseDocuments);
    }

    private static Object openRepository(Session session, Path configFile) {
        if (session.getConfiguration(configFile)
                .getRepositorySettings()
                .uri()
                .getScheme()
                .equals("s3")) {
            startTask(SSLContext::getDefault);
            startTask(Preloader::parseS3Response);
        }
        return session.getRepository(configFile);
    }

    private static Object parseS3Response() throws XMLStreamException {
        return List.of(
                XMLInputFactory.newInstance()
                        .createXMLEventReader(new StringReader("<Error/>"))
                        .nextTag(),
                Calendar.getInstance(),
                DateTimeFormatter.RFC_1123_DATE_TIME.parse("Fri, 1 Jan 2027 00:00:00 GMT"));
    }

    /** Creates a connection object, but does not connect it. */
    private static Object readNetworkSettings() throws GeneralSecurityException, IOException {
        URI uri = URI.create("http://localhost");
        return List.of(
                Cipher.getMaxAllowedKeyLength("AES"),
                ProxySelector.getDefault().select(uri),
                uri.toURL().openConnection());
    }

    private static void startTask(Callable<Object> task) {
        Thread thread = new Thread(new FutureTask<>(task), "preloader");
        thread.setDaemon(true);
        thread.start();
    }

    private static Object createClientHello() throws GeneralSecurityException, IOException {
        SSLEngine engine = ManagerTls.createContext(List.of()).createSSLEngine("localhost", ApiSettings.DEFAULT_PORT);
        engine.setUseClientMode(true);
        return engine.wrap(
                ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
    }

    /** Runs the curve arithmetic of a certificate check, so that it is compiled before the handshake. */
    private static Object generateSignatureKey() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        Signature.getInstance("SHA256withECDSA")
                .initVerify(generator.generateKeyPair().getPublic());
        return List.of(CertificateFactory.getInstance("X.509"), CertPathValidator.getInstance("PKIX"));
    }

    private static Object encryptWithAgreedKey() throws GeneralSecurityException {
        KeyPair keys = KeyPairGenerator.getInstance("X25519").generateKeyPair();
        KeyAgreement agreement = KeyAgreement.getInstance("XDH");
        agreement.init(keys.getPrivate());
        agreement.doPhase(keys.getPublic(), true);
        Mac mac = Mac.getInstance("HmacSHA384");
        mac.init(new SecretKeySpec(agreement.generateSecret(), mac.getAlgorithm()));
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(mac.doFinal(), 0, 32, "AES"));
        return cipher.doFinal(new byte[cipher.getBlockSize()]);
    }

    private static Object parseDocuments() throws IOException {

        ObjectNode document = JsonTrees.createObject()
                .put("id", BackupId.generate().value())
                .put("started_at", "2027-01-01T00:00:00.000Z");
        return List.of(
                URI.create("https://localhost").toURL(),
                new SNIHostName(MutualTls.MANAGER_NAME),
                Formats.formatElapsedTime(
                        JsonTrees.parse(JsonTrees.format(document).getBytes(StandardCharsets.UTF_8))));
    }
}
