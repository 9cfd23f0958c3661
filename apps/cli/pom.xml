<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.7.0-SNAPSHOT</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>shredlog-cli</artifactId>
  <description>The shredlog command.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-env</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-env-os</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-records</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-sealing</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-cluster</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-transactions</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-schemas</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-erasure-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-keeper</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-partitions</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-backup</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-import</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-migration</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-policy-tools</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-schema-sync</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-node</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-csv</artifactId><version>1.14.1</version></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive><manifest><addDefaultImplementationEntries>true</addDefaultImplementationEntries></manifest></archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
