<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.swarmjigsaw</groupId>
    <artifactId>jigsaw-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>jigsaw-cli</artifactId>
  <description>The jigsaw command</description>

  <dependencies>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-swarm</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-robot</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- Used by ./jigsaw: gathers the jars that the command needs into ${dist.lib}. -->
    <profile>
      <id>dist</id>
      <build>
        <!-- With no version, so that an earlier release's jar in target/ is never taken too. -->
        <finalName>${project.artifactId}</finalName>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <version>3.8.1</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputDirectory>${dist.lib}</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
