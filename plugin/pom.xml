<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemafence</groupId>
    <artifactId>schemafence</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>schemafence-plugin</artifactId>
  <description>Snapshot, barrier, schema capture and import inside the Cassandra process</description>

  <dependencies>
    <dependency>
      <groupId>io.schemafence</groupId>
      <artifactId>schemafence-protocol</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion>
          <groupId>io.grpc</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>com.google.guava</groupId>
          <artifactId>guava</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.cassandra</groupId>
      <artifactId>cassandra-all</artifactId>
      <version>${cassandra.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <configuration>
          <outputDirectory>${schemafence.home}/plugin</outputDirectory>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${schemafence.home}/plugin</outputDirectory>
          <archive>
            <manifestEntries>
              <Premain-Class>io.schemafence.plugin.loader.PluginLoader</Premain-Class>
              <Agent-Class>io.schemafence.plugin.loader.PluginLoader</Agent-Class>
            </manifestEntries>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
