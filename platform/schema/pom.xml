<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.swarmjigsaw</groupId>
    <artifactId>jigsaw-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>jigsaw-schema</artifactId>
  <description>Protobuf schemas of what nodes store and tell each other</description>

  <properties>
    <protobuf.version>4.36.2</protobuf.version>
    <protobuf.incremental>true</protobuf.incremental>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
      <version>${protobuf.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <!-- The last that runs on Maven 3.8. -->
        <version>3.10.3</version>
        <configuration>
          <protocVersion>${protobuf.version}</protocVersion>
          <cleanOutputDirectories>true</cleanOutputDirectories>
          <!-- While this is on, nothing is cleaned. -->
          <incrementalCompilation>${protobuf.incremental}</incrementalCompilation>
          <fatalWarnings>true</fatalWarnings>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>generate</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <!-- All code here is generated, so the linters have nothing to say. -->
        <configuration combine.self="override"/>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The class of a deleted message would stay behind and break the build. Tests skip this, since
         it makes every module compile again; there, delete target/ after deleting a message. -->
    <profile>
      <id>dist</id>
      <properties>
        <protobuf.incremental>false</protobuf.incremental>
      </properties>
    </profile>
  </profiles>
</project>
