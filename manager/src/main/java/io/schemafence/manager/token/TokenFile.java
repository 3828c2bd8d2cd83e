package io.schemafence.manager.token;

import com.google.common.hash.Hashing;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The tokens that a manager accepts: one line {@code NAME ROLE SHA256} for each. The file holds no secret. It is read
 * for every request and replaced atomically, so a revocation applies to the next request.
 */
public final class TokenFile {
    private static final int SECRET_BYTE_COUNT = 32;

    private final Path file;

    public TokenFile(Path file) {
        this.file = file.toAbsolutePath();
    }

    /** Adds a token and returns its secret, which cannot be recovered later. */
    public String createToken(String name, Role role) throws IOException {
        TokenIdentity identity = new TokenIdentity(name, role);
        byte[] randomBytes = new byte[SECRET_BYTE_COUNT];
        new SecureRandom().nextBytes(randomBytes);
        String secret = "sf_" + HexFormat.of().formatHex(randomBytes);
        updateTokens(tokens -> {
            if (tokens.stream().anyMatch(token -> token.identity().name().equals(name))) {
                throw new InvalidInputException("Token " + name + " already exists in " + file);
            }
            return tokens.add(new StoredToken(identity, hashSecret(secret)));
        });
        return secret;
    }

    /** Adds a token and writes its secret to {@code secretFile}, a new file that only its owner can read. */
    public void createToken(String name, Role role, Path secretFile) throws IOException {
        Files.createFile(
                secretFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(secretFile, createToken(name, role) + "\n");
        } catch (IOException | RuntimeException e) {
            Files.delete(secretFile);
            throw e;
        }
    }

    /** Returns whether the token existed. */
    public boolean revokeToken(String name) throws IOException {
        return updateTokens(
                tokens -> tokens.removeIf(token -> token.identity().name().equals(name)));
    }

    public List<TokenIdentity> listTokens() throws IOException {
        return readTokens().stream().map(StoredToken::identity).toList();
    }

    /** Returns the holder of {@code secret}. Only hashes are compared, so the time taken reveals no secret. */
    public Optional<TokenIdentity> findIdentity(String secret) throws IOException {
        String sha256 = hashSecret(secret);
        return readTokens().stream()
                .filter(token -> token.sha256().equals(sha256))
                .map(StoredToken::identity)
                .findFirst();
    }

    private List<StoredToken> readTokens() throws IOException {
        List<StoredToken> tokens = new ArrayList<>();
        List<String> lines = Files.readAllLines(file);
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            try {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    tokens.add(StoredToken.parse(line));
                }
            } catch (IllegalArgumentException e) {
                throw new IOException(file + ", line " + (index + 1) + ": " + e.getMessage(), e);
            }
        }
        return tokens;
    }

    /**
     * Stores the list if {@code update} returns that it changed it.
     *
     * <p>Holds a lock, so that a concurrent creation cannot undo a revocation, and keeps the file's owner and mode.
     */
    private synchronized boolean updateTokens(Predicate<List<StoredToken>> update) throws IOException {
        if (Files.notExists(file)) {
            FileChannel.open(
                            file,
                            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r--r--")))
                    .close();
        }
        Path realFile = file.toRealPath();
        try (FileChannel lockFile = openLockFile(realFile);
                FileLock ignored = lockFile.lock()) {
            List<StoredToken> tokens = readTokens();
            if (!update.test(tokens)) {
                return false;
            }
            Path newFile = Files.copy(
                    realFile,
                    Path.of(realFile + ".new"),
                    StandardCopyOption.COPY_ATTRIBUTES,
                    StandardCopyOption.REPLACE_EXISTING);
            Files.write(
                    newFile,
                    tokens.stream().map(StoredToken::toLine).toList(),
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(newFile, realFile, StandardCopyOption.ATOMIC_MOVE);
            return true;
        }
    }

    /** Gives the lock file the owner of {@code realFile}, so that the manager can still open it after a change by root. */
    private static FileChannel openLockFile(Path realFile) throws IOException {
        Path lockFile = Path.of(realFile + ".lock");
        FileChannel channel = FileChannel.open(
                lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
        try {
            Files.setAttribute(lockFile, "posix:owner", Files.getOwner(realFile), LinkOption.NOFOLLOW_LINKS);
        } catch (IOException ignored) {
            // Only root may change an owner. The lock works for this process regardless.
        }
        return channel;
    }

    private static String hashSecret(String secret) {
        return Hashing.sha256().hashString(secret, StandardCharsets.UTF_8).toString();
    }

    private record StoredToken(TokenIdentity identity, String sha256) {
        static StoredToken parse(String line) {
            String[] fields = line.split("\\s+");
            if (fields.length != 3 || !fields[2].matches("[0-9a-f]{64}")) {
                throw new InvalidInputException("expected NAME ROLE SHA256");
            }
            return new StoredToken(new TokenIdentity(fields[0], Role.parse(fields[1])), fields[2]);
        }

        String toLine() {
            return identity.name() + " " + identity.role() + " " + sha256;
        }
    }
}
